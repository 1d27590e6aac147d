/** Rules, rule changes, scans and queries, as pure functions of a workload and its seed. */
@NullMarked
package io.shunt.workload.generator;

import org.jspecify.annotations.NullMarked;
