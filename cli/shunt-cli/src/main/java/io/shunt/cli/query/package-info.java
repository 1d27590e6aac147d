/** The commands that query a running cluster, and their terminal output. */
@NullMarked
package io.shunt.cli.query;

import org.jspecify.annotations.NullMarked;
