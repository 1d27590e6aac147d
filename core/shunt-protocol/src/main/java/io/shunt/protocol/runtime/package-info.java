/** The event loop, network and executors that a server or the simulator supplies to a state machine. */
@NullMarked
package io.shunt.protocol.runtime;

import org.jspecify.annotations.NullMarked;
