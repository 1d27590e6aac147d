/** The cost model, the planner and the re-optimizer. They do no I/O and read no clock, and only one thread uses them. */
@NullMarked
package io.shunt.planner;

import org.jspecify.annotations.NullMarked;
