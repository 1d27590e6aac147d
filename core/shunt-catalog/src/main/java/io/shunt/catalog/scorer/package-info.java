/** Tracks the scorers' digest and their use by rules. */
@NullMarked
package io.shunt.catalog.scorer;

import org.jspecify.annotations.NullMarked;
