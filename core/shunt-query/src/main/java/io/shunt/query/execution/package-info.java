/** The life cycle of running queries. Only the event loop calls this package and its subpackages. */
@NullMarked
package io.shunt.query.execution;

import org.jspecify.annotations.NullMarked;
