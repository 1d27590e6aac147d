/** Reads the records from the replica groups, by parcel or as a feed. */
@NullMarked
package io.shunt.decisionlog.history;

import org.jspecify.annotations.NullMarked;
