/** Runs the production state machines of a whole cluster on one thread and a virtual clock. */
@NullMarked
package io.shunt.simulator;

import org.jspecify.annotations.NullMarked;
