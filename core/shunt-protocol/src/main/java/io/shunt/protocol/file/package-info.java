/** File operations that survive power loss. */
@NullMarked
package io.shunt.protocol.file;

import org.jspecify.annotations.NullMarked;
