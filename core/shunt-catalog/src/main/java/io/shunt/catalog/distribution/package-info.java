/** Delivers rule versions and the topology to other nodes, and activates a version once workers hold it. */
@NullMarked
package io.shunt.catalog.distribution;

import org.jspecify.annotations.NullMarked;
