/** The root command, and the options that the subcommands share. */
@NullMarked
package io.shunt.cli;

import org.jspecify.annotations.NullMarked;
