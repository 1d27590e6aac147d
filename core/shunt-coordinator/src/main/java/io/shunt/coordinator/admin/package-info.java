/** Status, metrics and traces of the fleet, collected on demand by a coordinator. */
@NullMarked
package io.shunt.coordinator.admin;

import org.jspecify.annotations.NullMarked;
