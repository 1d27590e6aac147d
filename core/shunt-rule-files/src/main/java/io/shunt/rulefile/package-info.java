/** Reads and writes rule files in CSV, xlsx and JSON. */
@NullMarked
package io.shunt.rulefile;

import org.jspecify.annotations.NullMarked;
