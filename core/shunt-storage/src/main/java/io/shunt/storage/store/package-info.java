/** The segments, journal and index that hold the scans of one node. */
@NullMarked
package io.shunt.storage.store;

import org.jspecify.annotations.NullMarked;
