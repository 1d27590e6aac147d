/** Measures where the time of a run on real processes goes: that of its queries, its machines and its nodes' threads. */
@NullMarked
package io.shunt.workload.profile;

import org.jspecify.annotations.NullMarked;
