/** Screens on a multi-process Apache Flink cluster, under the load generator, faults and checker of {@code shunt bench}. */
@NullMarked
package io.shunt.flink;

import org.jspecify.annotations.NullMarked;
