/** Checks the histories of a run, and summarizes them. */
@NullMarked
package io.shunt.workload.report;

import org.jspecify.annotations.NullMarked;
