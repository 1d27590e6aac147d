/** Scatter-gather on grpc-java with event-ruler, to which Shunt is compared. See journal/decisions/peer-stack.md. */
@NullMarked
package io.shunt.peer;

import org.jspecify.annotations.NullMarked;
