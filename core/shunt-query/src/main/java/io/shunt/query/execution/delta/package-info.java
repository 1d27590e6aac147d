/** Deltas between rule versions, and the rebasing of verdicts with them. */
@NullMarked
package io.shunt.query.execution.delta;

import org.jspecify.annotations.NullMarked;
