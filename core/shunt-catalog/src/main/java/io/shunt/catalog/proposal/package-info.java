/** Rule changes that wait for an approval, or for their time. See journal/decisions/proposals.md. */
@NullMarked
package io.shunt.catalog.proposal;

import org.jspecify.annotations.NullMarked;
