/** What the clients of a run sent and received, and its file format. */
@NullMarked
package io.shunt.workload.history;

import org.jspecify.annotations.NullMarked;
