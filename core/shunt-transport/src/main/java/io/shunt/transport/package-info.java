/** The event loop and the authenticated, framed TCP connections of a node or client. */
@NullMarked
package io.shunt.transport;

import org.jspecify.annotations.NullMarked;
