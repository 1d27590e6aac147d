/** The commands that read past scans and verdicts. */
@NullMarked
package io.shunt.cli.history;

import org.jspecify.annotations.NullMarked;
