/** Decides which scan times a node accepts, and when it may purge them. */
@NullMarked
package io.shunt.storage.retention;

import org.jspecify.annotations.NullMarked;
