/** The analysts' commands: {@code shunt rules} and {@code shunt decisions}. */
@NullMarked
package io.shunt.cli.rules;

import org.jspecify.annotations.NullMarked;
