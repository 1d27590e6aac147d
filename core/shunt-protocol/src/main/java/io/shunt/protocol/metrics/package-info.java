/** The counters and gauges of a node. */
@NullMarked
package io.shunt.protocol.metrics;

import org.jspecify.annotations.NullMarked;
