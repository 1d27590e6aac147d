/** A directory of files, on the file system or in a simulation. */
@NullMarked
package io.shunt.storage.disk;

import org.jspecify.annotations.NullMarked;
