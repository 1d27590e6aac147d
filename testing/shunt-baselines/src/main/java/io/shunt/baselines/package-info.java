/** Scheduling policies that benchmarks and tests inject in place of the product's. */
@NullMarked
package io.shunt.baselines;

import org.jspecify.annotations.NullMarked;
