/** Returns a catalog that has lost state to service. */
@NullMarked
package io.shunt.catalog.recovery;

import org.jspecify.annotations.NullMarked;
