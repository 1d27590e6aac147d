package io.shunt.api;

import java.time.Instant;

/**
 * An entry of the rule history.
 *
 * @param author the name of the token that made the change
 * @param createdAt by the catalog leader's clock
 */
public record RuleVersion(
        long version,
        String author,
        String comment,
        Instant createdAt,
        int ruleCount,
        int addedCount,
        int modifiedCount,
        int deletedCount) {}
