/** What {@code explain} and exported traces report about a query. */
@NullMarked
package io.shunt.query.execution.trace;

import org.jspecify.annotations.NullMarked;
