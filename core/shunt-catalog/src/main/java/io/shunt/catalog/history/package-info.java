/** Validates rule changes, and derives rule versions and their differences from the history of changes. */
@NullMarked
package io.shunt.catalog.history;

import org.jspecify.annotations.NullMarked;
