/** Searches the JSON Lines logs that coordinators wrote before release 0.4.0. */
@NullMarked
package io.shunt.decisionlog.legacy;

import org.jspecify.annotations.NullMarked;
