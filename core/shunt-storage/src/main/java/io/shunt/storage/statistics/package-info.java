/** Counts the scans that each rule matched, from decision rows. See journal/decisions/rule-statistics.md. */
@NullMarked
package io.shunt.storage.statistics;

import org.jspecify.annotations.NullMarked;
