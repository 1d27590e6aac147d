/** Reads the active rule version from a quorum of catalog replicas, directly or through relays. */
@NullMarked
package io.shunt.catalog.pin;

import org.jspecify.annotations.NullMarked;
