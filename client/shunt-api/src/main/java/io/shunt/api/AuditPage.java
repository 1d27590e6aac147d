package io.shunt.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the audit trail.
 *
 * @param events newest first
 * @param cursor reads the earlier events, or null if there are none
 * @param completeSince before this time, the trail has only the changes of rules
 */
public record AuditPage(List<AuditEvent> events, @Nullable String cursor, Instant completeSince) {}
