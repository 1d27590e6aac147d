/** Runs recall jobs on the coordinators, and stores their results beside the decision records. */
@NullMarked
package io.shunt.decisionlog.recall;

import org.jspecify.annotations.NullMarked;
