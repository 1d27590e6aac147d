/** The fault schedule, and the driver that applies it to a real or simulated cluster. */
@NullMarked
package io.shunt.workload.fault;

import org.jspecify.annotations.NullMarked;
