/** The binary row format, and collections of such rows in memory. */
@NullMarked
package io.shunt.storage.row;

import org.jspecify.annotations.NullMarked;
