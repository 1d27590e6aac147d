/** The files in which a coordinator keeps its records until a replica group has confirmed them. */
@NullMarked
package io.shunt.decisionlog.spool;

import org.jspecify.annotations.NullMarked;
