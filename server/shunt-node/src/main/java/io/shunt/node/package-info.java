/** Composes the state machines of a node, for the server and for the simulator alike. */
@NullMarked
package io.shunt.node;

import org.jspecify.annotations.NullMarked;
