/** What a coordinator learns about nodes and rows, and the objective that chooses among placements. */
@NullMarked
package io.shunt.query.cost;

import org.jspecify.annotations.NullMarked;
