package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.Rule;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The explicit diff against one version to which every kind of rule change resolves, and the conflicts that it has. */
final class ResolvedChange {
    private static final int MAX_LISTED_ID_COUNT = 3;

    /** Two different encodings of one rule. An empty one means that the rule does not exist. */
    record Entry(String id, ByteString before, ByteString after) {}

    private final RuleTable base;
    private final SortedMap<String, Entry> entryById = new TreeMap<>();
    private final List<String> conflicts = new ArrayList<>();
    private final Set<String> unchangedIds = new LinkedHashSet<>();
    private ChangeIntent.Kind kind = ChangeIntent.Kind.KIND_EDIT;
    private boolean dependsOnOtherRules;
    private boolean isEmptyFile;
    private FileOrigin fileOrigin = FileOrigin.NO_EXPORT;
    private final List<String> repeatedIds = new ArrayList<>();

    ResolvedChange(RuleTable base) {
        this.base = base;
    }

    /** Returns the first few of {@code ids} for an error message. */
    static String formatIds(Collection<String> ids) {
        int unlistedCount = ids.size() - MAX_LISTED_ID_COUNT;
        return ids.stream()
                .limit(MAX_LISTED_ID_COUNT)
                .map(RuleField::quote)
                .collect(Collectors.joining(", ", "", unlistedCount > 0 ? " and " + unlistedCount + " more" : ""));
    }

    /** Sets the canonical encoding of a rule after the change. An empty {@code rule} deletes it. */
    void putRule(String id, ByteString rule) {
        ByteString before = base.findRule(id);
        if (!before.equals(rule)) {
            entryById.put(id, new Entry(id, before, rule));
        } else if (!rule.isEmpty()) {
            unchangedIds.add(id);
        }
    }

    /** Returns the rules that {@link #putRule} has asserted, and that the base already has. */
    Set<String> getUnchangedIds() {
        return unchangedIds;
    }

    ChangeIntent.Kind getKind() {
        return kind;
    }

    void setKind(ChangeIntent.Kind newKind) {
        kind = newKind;
    }

    /** Records a reason why the diff needs {@code base_version}. */
    void addConflict(String description) {
        conflicts.add(description);
    }

    /** Records a conflict unless {@code ids} is empty. */
    void addConflict(String description, Collection<String> ids) {
        if (!ids.isEmpty()) {
            addConflict(description + ": " + formatIds(ids));
        }
    }

    /** Records that the diff may remove a rule only because an unchanged one keeps its ban. */
    void markDependsOnOtherRules() {
        dependsOnOtherRules = true;
    }

    boolean dependsOnOtherRules() {
        return dependsOnOtherRules;
    }

    /** Records that a replacement has no rule of its source. A merge can still leave some. */
    void markEmptyFile() {
        isEmptyFile = true;
    }

    boolean isEmptyFile() {
        return isEmptyFile;
    }

    /** What the {@code base_digest} of a replacement says about its file. */
    enum FileOrigin {
        NO_EXPORT,
        KNOWN_EXPORT,
        UNKNOWN_EXPORT
    }

    void setFileOrigin(FileOrigin fileOrigin) {
        this.fileOrigin = fileOrigin;
    }

    FileOrigin getFileOrigin() {
        return fileOrigin;
    }

    /** Records that a source's export has an edited row which equals the current rule. */
    void addRepeatedId(String id) {
        repeatedIds.add(id);
    }

    List<String> getRepeatedIds() {
        return repeatedIds;
    }

    List<String> getConflicts() {
        return conflicts;
    }

    /** Returns the entries in order of id. */
    Collection<Entry> getEntries() {
        return entryById.values();
    }

    RuleDelta toDelta() {
        RuleDelta.Builder delta = RuleDelta.newBuilder();
        for (Entry entry : getEntries()) {
            if (entry.after().isEmpty()) {
                delta.addDeletedIds(entry.id());
            } else {
                delta.addUpserts(entry.after());
            }
        }
        return delta.build();
    }

    RuleDiff decodeDiff() {
        List<Rule> added = new ArrayList<>();
        List<RuleDiff.Modification> modified = new ArrayList<>();
        List<Rule> deleted = new ArrayList<>();
        for (Entry entry : getEntries()) {
            if (entry.before().isEmpty()) {
                added.add(CatalogCodec.decodeRule(entry.after()));
            } else if (entry.after().isEmpty()) {
                deleted.add(CatalogCodec.decodeRule(entry.before()));
            } else {
                modified.add(new RuleDiff.Modification(
                        CatalogCodec.decodeRule(entry.before()), CatalogCodec.decodeRule(entry.after())));
            }
        }
        return new RuleDiff(added, modified, deleted);
    }
}
