/** The {@code simulate} command. */
@NullMarked
package io.shunt.cli.simulate;

import org.jspecify.annotations.NullMarked;
