/** Reads and writes one rule, from JSON or from the text of its fields. */
@NullMarked
package io.shunt.rules.format;

import org.jspecify.annotations.NullMarked;
