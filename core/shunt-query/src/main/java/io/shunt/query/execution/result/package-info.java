/** Aggregates, records and sends the result of a query. */
@NullMarked
package io.shunt.query.execution.result;

import org.jspecify.annotations.NullMarked;
