/** Durable, replicated scan storage: quorum writes on coordinators, and the store and repair on intake nodes. */
@NullMarked
package io.shunt.storage;

import org.jspecify.annotations.NullMarked;
