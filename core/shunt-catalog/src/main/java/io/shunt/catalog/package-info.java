/** The catalog's replicas, and the components through which other nodes pin versions and follow rules and topology. */
@NullMarked
package io.shunt.catalog;

import org.jspecify.annotations.NullMarked;
