/** Records the catalog's progress on the other nodes, so that replicas on old disks are detected. */
@NullMarked
package io.shunt.catalog.witness;

import org.jspecify.annotations.NullMarked;
