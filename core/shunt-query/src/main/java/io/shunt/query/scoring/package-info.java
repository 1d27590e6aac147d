/** Retries rows that a worker could not score, and attributes each failure to the row or to the worker. */
@NullMarked
package io.shunt.query.scoring;

import org.jspecify.annotations.NullMarked;
