/** Creates cluster directories, and starts, signals and stops their node processes on this machine. */
@NullMarked
package io.shunt.launcher;

import org.jspecify.annotations.NullMarked;
