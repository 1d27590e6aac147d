/** Runs scorer classes in child processes of their worker. See journal/decisions/scorer-processes.md. */
@NullMarked
package io.shunt.node.sandbox;

import org.jspecify.annotations.NullMarked;
