/** Requests that carry their own scans: screens and stores. */
@NullMarked
package io.shunt.query.execution.screen;

import org.jspecify.annotations.NullMarked;
