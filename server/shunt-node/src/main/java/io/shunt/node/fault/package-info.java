/** Decorators that inject faults. Only a node that was started with faults enabled, or the simulator, creates them. */
@NullMarked
package io.shunt.node.fault;

import org.jspecify.annotations.NullMarked;
