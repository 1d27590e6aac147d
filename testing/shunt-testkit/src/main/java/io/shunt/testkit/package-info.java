/** Deterministic implementations of the runtime interfaces, on one thread and a virtual clock. */
@NullMarked
package io.shunt.testkit;

import org.jspecify.annotations.NullMarked;
