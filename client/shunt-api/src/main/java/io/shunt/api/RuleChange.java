package io.shunt.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that is published as one new version.
 *
 * @param baseVersion if present, the change is refused unless this is the newest version. It also states that the author has
 *     seen that version, and so confirms the conflicts that a {@link RuleChangePreview} lists
 * @param idempotencyKey if present, a repeat of the change returns its original version
 * @param allowMassDelete confirms what {@link Limits#isMassDeletion} refuses in an {@link Edit}, and {@link Limits#isMassOmission}
 *     in the other kinds
 * @param recall whether the change starts a {@linkplain RecallJob#formatIdOfChange recall job} for its effect
 */
public record RuleChange(
        List<Rule> upsert,
        List<String> delete,
        Kind kind,
        String comment,
        @Nullable Long baseVersion,
        @Nullable String idempotencyKey,
        boolean allowMassDelete,
        boolean recall) {

    /** How the catalog derives the new version's rules. */
    public sealed interface Kind {}

    /** Changes only the rules that {@code upsert} and {@code delete} name. */
    public record Edit() implements Kind {}

    /**
     * Replaces the rules of one source with {@code upsert}. Without a source, it may remove or narrow a rule only with {@code
     * baseDigest} or {@code baseVersion}.
     *
     * @param source empty for the rules that have no source
     * @param baseDigest the {@link RuleSet#digest} of the version that {@code upsert} is an edit of, or empty. Changes since that
     *     version are kept
     */
    public record Replacement(String source, String baseDigest) implements Kind {}

    /** Undoes the changes of {@code version}, and keeps later ones. */
    public record Revert(long version) implements Kind {}

    /** Restores all rules of {@code version}. It needs {@code baseVersion} to undo more than the newest version. */
    public record Rollback(long version) implements Kind {}

    /** Creates a change that starts no recall job. */
    public RuleChange(
            List<Rule> upsert,
            List<String> delete,
            Kind kind,
            String comment,
            @Nullable Long baseVersion,
            @Nullable String idempotencyKey,
            boolean allowMassDelete) {
        this(upsert, delete, kind, comment, baseVersion, idempotencyKey, allowMassDelete, false);
    }

    /** Creates an {@link Edit}, or with {@code replaceAll} a {@link Replacement} of the rules that have no source. */
    public RuleChange(
            List<Rule> upsert,
            List<String> delete,
            boolean replaceAll,
            String comment,
            @Nullable Long baseVersion,
            @Nullable String idempotencyKey,
            boolean allowMassDelete) {
        this(
                upsert,
                delete,
                replaceAll ? new Replacement("", "") : new Edit(),
                comment,
                baseVersion,
                idempotencyKey,
                allowMassDelete);
    }

    /** Returns an unconditional change with no comment. */
    public static RuleChange of(List<Rule> upsert, List<String> delete) {
        return new RuleChange(upsert, delete, new Edit(), "", null, null, false);
    }

    /** Returns the change that applies the differences between {@code base} and {@code editedRules} to the newest version. */
    public static RuleChange mergeRules(RuleSet base, List<Rule> editedRules) {
        return createChange(editedRules, new Replacement("", base.digest()));
    }

    public static RuleChange replaceSource(String source, List<Rule> rules) {
        return createChange(rules, new Replacement(source, ""));
    }

    public static RuleChange revertVersion(long version) {
        return createChange(List.of(), new Revert(version));
    }

    public static RuleChange rollBackToVersion(long version) {
        return createChange(List.of(), new Rollback(version));
    }

    public boolean replaceAll() {
        return kind instanceof Replacement;
    }

    public RuleChange withComment(String newComment) {
        return new RuleChange(upsert, delete, kind, newComment, baseVersion, idempotencyKey, allowMassDelete, recall);
    }

    public RuleChange withBaseVersion(@Nullable Long newBaseVersion) {
        return new RuleChange(upsert, delete, kind, comment, newBaseVersion, idempotencyKey, allowMassDelete, recall);
    }

    public RuleChange withIdempotencyKey(@Nullable String newIdempotencyKey) {
        return new RuleChange(upsert, delete, kind, comment, baseVersion, newIdempotencyKey, allowMassDelete, recall);
    }

    public RuleChange withAllowMassDelete(boolean newAllowMassDelete) {
        return new RuleChange(upsert, delete, kind, comment, baseVersion, idempotencyKey, newAllowMassDelete, recall);
    }

    public RuleChange withRecall(boolean newRecall) {
        return new RuleChange(upsert, delete, kind, comment, baseVersion, idempotencyKey, allowMassDelete, newRecall);
    }

    private static RuleChange createChange(List<Rule> upsert, Kind kind) {
        return new RuleChange(upsert, List.of(), kind, "", null, null, false);
    }
}
