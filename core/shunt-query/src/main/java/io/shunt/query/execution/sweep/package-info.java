/** The root of a sweep, and the parts that coordinators compute for it. */
@NullMarked
package io.shunt.query.execution.sweep;

import org.jspecify.annotations.NullMarked;
