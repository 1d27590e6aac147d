/** The bench and report commands. */
@NullMarked
package io.shunt.cli.bench;

import org.jspecify.annotations.NullMarked;
