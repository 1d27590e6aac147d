package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ResolvedChange.FileOrigin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.BanCoverage;
import io.shunt.rules.LongLists;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges a replacement three ways, rule by rule: it applies the differences between the ancestor and the requested rules to
 * the current rules. The ancestor is the version of {@code base_digest}, or else the current one. Where both sides changed a
 * rule, the diff has the requested one and a conflict, so a confirmation never alters the diff. A source's file asserts all
 * its rules, so their ancestor is always the current version.
 */
final class ReplacementResolver {
    private final ChangeBase base;
    private final ChangeRules options;
    private final Map<String, ByteString> requestedById;
    private final ResolvedChange change;
    private final @Nullable VersionInfo exportedVersion;
    private final RuleTable ancestor;
    private final List<String> otherSourceIds = new ArrayList<>();

    ReplacementResolver(
            ChangeBase base, ChangeRules options, Map<String, ByteString> requestedById, ResolvedChange change) {
        this.base = base;
        this.options = options;
        this.requestedById = requestedById;
        this.change = change;
        base.cache().checkLimit(base.rules().getByteCount());
        exportedVersion = options.getBaseDigest().isEmpty() ? null : base.findVersionByDigest(options.getBaseDigest());
        ancestor = exportedVersion == null ? base.rules() : base.getRulesAt(exportedVersion.getVersion());
    }

    /** Adds the replacement's diff and conflicts to the change. */
    void resolveReplacement(ChangeAuthor author) {
        change.setKind(isMerge() ? ChangeIntent.Kind.KIND_MERGE : ChangeIntent.Kind.KIND_REPLACEMENT);
        if (!options.getBaseDigest().isEmpty()) {
            change.setFileOrigin(exportedVersion == null ? FileOrigin.UNKNOWN_EXPORT : FileOrigin.KNOWN_EXPORT);
        }
        if (requestedById.values().stream().allMatch(this::hasOtherSource)) {
            change.markEmptyFile();
        }
        requestedById.forEach(this::mergeRule);
        RuleTable replaced = isMerge() ? ancestor : base.rules();
        for (String id : replaced.listIds()) {
            if (!requestedById.containsKey(id) && !hasOtherSource(replaced.findRule(id))) {
                mergeRule(id, ByteString.EMPTY);
            }
        }
        // The first version may be a whole export, with the rules of every source.
        if (base.version() > 0 && !options.hasBaseVersion()) {
            addConflicts(author);
        }
    }

    private boolean isMerge() {
        return exportedVersion != null && options.getSource().isEmpty();
    }

    private void mergeRule(String id, ByteString requested) {
        // A file asserts neither the unedited rows of an export that it is merged with, nor those of another source.
        if ((isMerge() || hasOtherSource(requested)) && isEquivalent(requested, ancestor.findRule(id))) {
            return;
        }
        ByteString current = base.rules().findRule(id);
        if (isEquivalent(requested, current)) {
            if (!hasOtherSource(requested)) {
                change.putRule(id, current);
                if (!isMerge() && !isEquivalent(requested, ancestor.findRule(id))) {
                    change.addRepeatedId(id);
                }
            }
            return;
        }
        if (hasOtherSource(requested) || hasOtherSource(current)) {
            otherSourceIds.add(id);
        }
        change.putRule(id, requested);
    }

    private void addConflicts(ChangeAuthor author) {
        if (exportedVersion != null && isMerge()) {
            // Equal content does not rule out a later change: a revert may have restored the exported rule.
            String laterChanges = base.describeLastChanges(
                    exportedVersion.getVersion(),
                    change.getEntries().stream().map(ResolvedChange.Entry::id).toList());
            if (!laterChanges.isEmpty()) {
                change.addConflict("the replacement overwrites rules that were changed after its base, version %d: %s"
                        .formatted(exportedVersion.getVersion(), laterChanges));
            }
        }
        change.addConflict(
                options.getSource().isEmpty()
                        ? "the replacement names no source, but changes rules that belong to one"
                        : "the replacement of source=%s changes rules that belong to another source, or to none"
                                .formatted(options.getSource()),
                otherSourceIds);
        if (change.getEntries().stream().allMatch(entry -> entry.before().isEmpty())) {
            return;
        }
        RuleDiff diff = change.decodeDiff();
        change.addConflict(
                "a list that is long enough to be truncated by a spreadsheet loses items",
                LongLists.findShortenedRuleIds(diff));
        if (!options.getSource().isEmpty()) {
            UnseenBans.checkSource(base, change, diff, options.getSource(), exportedVersion, author);
        } else if (exportedVersion == null) {
            change.markDependsOnOtherRules();
            addUnseenBanConflict(diff, author);
        }
    }

    private void addUnseenBanConflict(RuleDiff diff, ChangeAuthor author) {
        // The next import of a source may delete its rule, so that rule preserves no ban.
        List<String> ids = BanCoverage.findNarrowedRuleIds(
                diff,
                requestedById.values().stream()
                        .map(CatalogCodec::decodeRule)
                        .filter(rule -> rule.source().isEmpty()));
        if (options.getReplacesOwnRules()) {
            ids = base.findIdsWrittenByOthers(author.name(), ids);
        }
        if (!ids.isEmpty()) {
            String cause = options.getBaseDigest().isEmpty()
                    ? "it has no base_digest"
                    : "base_digest=%s is not of this catalog's history"
                            .formatted(RuleField.quote(options.getBaseDigest()));
            change.addConflict(
                    "the replacement removes or narrows rules that its author may not have seen, because %s: %s"
                            .formatted(cause, base.describeLastChanges(0, ids)));
        }
    }

    private boolean hasOtherSource(ByteString rule) {
        return !rule.isEmpty() && !SortedRules.readSource(rule).equals(options.getSource());
    }

    /** Ignores whitespace around values, which a CSV export does not preserve. */
    private static boolean isEquivalent(ByteString left, ByteString right) {
        return left.equals(right)
                || (!left.isEmpty()
                        && !right.isEmpty()
                        && new RuleDiff.Modification(CatalogCodec.decodeRule(left), CatalogCodec.decodeRule(right))
                                .findChangedFields()
                                .isEmpty());
    }
}
