/** Assigns stations to replica groups, and replica groups to intake nodes. */
@NullMarked
package io.shunt.catalog.placement;

import org.jspecify.annotations.NullMarked;
