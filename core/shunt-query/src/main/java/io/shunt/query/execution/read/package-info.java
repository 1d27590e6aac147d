/** Quorum reads of stored scans. */
@NullMarked
package io.shunt.query.execution.read;

import org.jspecify.annotations.NullMarked;
