/** Drivers that send a workload's queries and rule changes through the Java client, on any event loop. */
@NullMarked
package io.shunt.workload.load;

import org.jspecify.annotations.NullMarked;
