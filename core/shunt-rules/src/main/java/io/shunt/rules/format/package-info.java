/** Reads and writes rules as JSON, CSV and xlsx. */
@NullMarked
package io.shunt.rules.format;

import org.jspecify.annotations.NullMarked;
