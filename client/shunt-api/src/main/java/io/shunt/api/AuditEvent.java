package io.shunt.api;

import java.time.Instant;

/**
 * One change of the rules, proposals, tokens, scorers, members or settings.
 *
 * @param id stable until the catalog is restored from a backup
 * @param at by the catalog leader's clock
 * @param actor the name of a token, or of a part of the catalog in parentheses
 * @param type such as {@code rules_changed} or {@code token_created}. Later releases may add types
 * @param subject what changed, such as a version number or a token's name, or empty
 * @param details for people to read
 */
public record AuditEvent(String id, Instant at, String actor, String type, String subject, String details) {}
