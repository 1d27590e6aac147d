/** Converts the catalog to and from backup pages. */
@NullMarked
package io.shunt.catalog.backup;

import org.jspecify.annotations.NullMarked;
