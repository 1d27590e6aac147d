/** Accepts requests, and runs each query to completion or an explicit error within its deadline. */
@NullMarked
package io.shunt.coordinator;

import org.jspecify.annotations.NullMarked;
