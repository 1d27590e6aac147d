/** Runs a workload on real processes, on one host or on several. */
@NullMarked
package io.shunt.bench;

import org.jspecify.annotations.NullMarked;
