/** The rows of a query, and their way through scoring and the join. */
@NullMarked
package io.shunt.query.execution.pipeline;

import org.jspecify.annotations.NullMarked;
