/** Writes scans from a coordinator to a write quorum of their replica group. */
@NullMarked
package io.shunt.storage.write;

import org.jspecify.annotations.NullMarked;
