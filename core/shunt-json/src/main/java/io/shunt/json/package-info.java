/** Strict streaming JSON, and the JSON form of scans and results. */
@NullMarked
package io.shunt.json;

import org.jspecify.annotations.NullMarked;
