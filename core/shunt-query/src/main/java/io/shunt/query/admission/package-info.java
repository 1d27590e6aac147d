/** Which queries start, and when their packets leave. */
@NullMarked
package io.shunt.query.admission;

import org.jspecify.annotations.NullMarked;
