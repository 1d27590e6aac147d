/** The catalog's replicated log on Apache Ratis, made safe for replicas that return on an old or empty disk. */
@NullMarked
package io.shunt.raft;

import org.jspecify.annotations.NullMarked;
