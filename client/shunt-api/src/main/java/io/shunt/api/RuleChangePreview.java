package io.shunt.api;

import java.util.List;

/**
 * What a {@link RuleChange} would do. The same change with {@code baseVersion} publishes exactly this, or is refused.
 *
 * @param baseVersion the version that was active, or 0 before the first
 * @param upsert the rules that would be added or modified, in order of id
 * @param delete the ids of the rules that would be deleted, in order
 * @param ruleCount that of the resulting version
 * @param refusals what the change must confirm before it can be published
 */
public record RuleChangePreview(
        long baseVersion, List<Rule> upsert, List<String> delete, int ruleCount, List<Refusal> refusals) {

    /** {@code baseVersion} confirms a {@code VERSION_CONFLICT}, and {@code allowMassDelete} a {@code CONFIRMATION_REQUIRED}. */
    public record Refusal(ErrorCode code, String message) {}
}
