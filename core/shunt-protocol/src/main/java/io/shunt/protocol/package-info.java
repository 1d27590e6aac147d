/** The runtime interfaces of the state machines, the interfaces between them, and conversions to wire messages. */
@NullMarked
package io.shunt.protocol;

import org.jspecify.annotations.NullMarked;
