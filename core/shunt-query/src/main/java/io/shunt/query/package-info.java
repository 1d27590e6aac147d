/** The query engine of a coordinator. {@link io.shunt.query.QueryEngine} is its entry point. */
@NullMarked
package io.shunt.query;

import org.jspecify.annotations.NullMarked;
