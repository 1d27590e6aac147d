/** The interfaces between the state machines of a node, and the topology that they share. */
@NullMarked
package io.shunt.protocol;

import org.jspecify.annotations.NullMarked;
