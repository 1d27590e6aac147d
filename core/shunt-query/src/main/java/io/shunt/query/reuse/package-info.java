/** Reuses the scores and verdicts of rows across the queries of one event loop. See journal/decisions/result-reuse.md. */
@NullMarked
package io.shunt.query.reuse;

import org.jspecify.annotations.NullMarked;
