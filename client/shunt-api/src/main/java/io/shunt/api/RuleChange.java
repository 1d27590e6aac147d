package io.shunt.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that is published as one new version.
 *
 * @param replaceAll whether every rule that {@code upsert} does not name is deleted
 * @param baseVersion if present, the change is refused unless this is the newest version
 * @param idempotencyKey if present, a repeat of the change returns its original version
 * @param allowMassDelete confirms what {@link Limits#isMassDeletion}, or with {@code replaceAll} what {@link Limits#isMassOmission}, refuses
 */
public record RuleChange(
        List<Rule> upsert,
        List<String> delete,
        boolean replaceAll,
        String comment,
        @Nullable Long baseVersion,
        @Nullable String idempotencyKey,
        boolean allowMassDelete) {

    /** Returns an unconditional change with no comment. */
    public static RuleChange of(List<Rule> upsert, List<String> delete) {
        return new RuleChange(upsert, delete, false, "", null, null, false);
    }
}
