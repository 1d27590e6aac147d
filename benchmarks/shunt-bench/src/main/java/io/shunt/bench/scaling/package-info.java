/** Measures the capacity of one node by its cores. */
@NullMarked
package io.shunt.bench.scaling;

import org.jspecify.annotations.NullMarked;
