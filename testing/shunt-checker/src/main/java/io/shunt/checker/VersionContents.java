package io.shunt.checker;

import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The possible rules of each version. A version has one possible content, unless changes with unknown outcomes could
 * have taken the unacknowledged version numbers in several ways.
 */
final class VersionContents {
    private static final int MAX_CONTENTS_PER_VERSION = 720;

    private final Map<Long, List<Content>> contentsByVersion = new HashMap<>();
    // Equal rules are one instance, so that membership is tested by reference.
    private final Map<Rule, Rule> internedRules = new LinkedHashMap<>();
    private final IdentityHashMap<Rule, BitSet> contentIndexesByRule = new IdentityHashMap<>();
    private final Map<Content, Content> predecessorByContent = new HashMap<>();
    private final int firstMatchingVersion;
    private int contentCount;

    VersionContents(List<ChangeRecord> changes) {
        TreeMap<Long, ChangeRecord> acknowledged = new TreeMap<>();
        changes.stream()
                .filter(ChangeRecord::isAcknowledged)
                .forEach(change -> acknowledged.putIfAbsent(change.version(), change));
        List<ChangeRecord> unknown =
                changes.stream().filter(change -> !change.isAcknowledged()).toList();
        long lastVersion = (acknowledged.isEmpty() ? 0 : acknowledged.lastKey()) + unknown.size();

        firstMatchingVersion =
                NaiveMatcher.LATEST_VERSION - (changes.stream().anyMatch(ChangeRecord::isMatcherUpgrade) ? 1 : 0);
        List<Branch> branches = List.of(new Branch(Map.of(), firstMatchingVersion, unknown, Long.MIN_VALUE, null));
        long previousVersion = 0;
        for (long version = 1; version <= lastVersion; version++) {
            List<Branch> successors = new ArrayList<>();
            ChangeRecord known = acknowledged.get(version);
            // A recovery of the catalog skips numbers.
            List<Content> previousContents = getContents(previousVersion);
            for (int index = 0; index < branches.size(); index++) {
                Branch branch = branches.get(index);
                for (ChangeRecord change : known != null ? List.of(known) : branch.unappliedChanges()) {
                    successors.add(
                            apply(branch, change, previousContents.isEmpty() ? null : previousContents.get(index)));
                }
            }
            if (successors.size() > MAX_CONTENTS_PER_VERSION) {
                throw new IllegalArgumentException("version=%d has %d possible contents, expected at most %d: retry"
                                .formatted(version, successors.size(), MAX_CONTENTS_PER_VERSION)
                        + " changes with their idempotency keys until they are acknowledged");
            }
            if (!successors.isEmpty()) {
                long number = version;
                contentsByVersion.put(
                        version,
                        successors.stream()
                                .map(branch -> register(branch, number))
                                .toList());
                previousVersion = version;
                branches = successors;
            }
        }
    }

    private Branch apply(Branch branch, ChangeRecord record, @Nullable Content predecessor) {
        RuleChange change = record.change();
        Map<String, Rule> ruleById = new HashMap<>(change.replaceAll() ? Map.of() : branch.ruleById());
        change.delete().forEach(ruleById::remove);
        change.upsert().forEach(rule -> ruleById.put(rule.id(), internedRules.computeIfAbsent(rule, _ -> rule)));
        List<ChangeRecord> unappliedChanges = new ArrayList<>(branch.unappliedChanges());
        unappliedChanges.remove(record);
        return new Branch(
                ruleById,
                record.isMatcherUpgrade() ? NaiveMatcher.LATEST_VERSION : branch.matchingVersion(),
                unappliedChanges,
                Math.max(branch.earliestNanos(), record.startNanos()),
                predecessor);
    }

    private Content register(Branch branch, long version) {
        int index = contentCount++;
        for (Rule rule : branch.ruleById().values()) {
            contentIndexesByRule.computeIfAbsent(rule, _ -> new BitSet()).set(index);
        }
        var content = new Content(
                index, version, branch.matchingVersion(), branch.ruleById().size(), branch.earliestNanos());
        if (branch.predecessor() != null) {
            predecessorByContent.put(content, branch.predecessor());
        }
        return content;
    }

    /** Returns {@code content} and its predecessors back to {@code sinceVersion}, newest first. */
    List<Content> listLineage(Content content, long sinceVersion) {
        return Stream.iterate(content, Objects::nonNull, predecessorByContent::get)
                .takeWhile(earlier -> earlier.version() >= sinceVersion)
                .toList();
    }

    int getFirstMatchingVersion() {
        return firstMatchingVersion;
    }

    /** Returns every rule of every version. */
    Collection<Rule> getAllRules() {
        return internedRules.values();
    }

    List<Content> getContents(long version) {
        return contentsByVersion.getOrDefault(version, List.of());
    }

    /** Keeps only the {@code observed} contents of {@code version}. Returns false if none of them was still possible. */
    boolean narrow(long version, List<Content> observed) {
        List<Content> possible = getContents(version);
        if (possible.equals(observed)) {
            return true;
        }
        List<Content> remaining = possible.stream().filter(observed::contains).toList();
        if (!remaining.isEmpty()) {
            contentsByVersion.put(version, remaining);
        }
        return !remaining.isEmpty();
    }

    /** Returns whether {@code content} has {@code rule}, which must be an instance from {@link #getAllRules}. */
    boolean contains(Content content, Rule rule) {
        BitSet contentIndexes = contentIndexesByRule.get(rule);
        return contentIndexes != null && contentIndexes.get(content.index());
    }

    boolean hasExactly(Content content, List<Rule> rules) {
        return rules.size() == content.ruleCount()
                && rules.stream().map(Rule::id).distinct().count() == rules.size()
                && rules.stream().allMatch(rule -> contains(content, internedRules.getOrDefault(rule, rule)));
    }

    /** One possible set of rules, which cannot have existed before {@code earliestNanos}. */
    record Content(int index, long version, int matchingVersion, int ruleCount, long earliestNanos) {}

    private record Branch(
            Map<String, Rule> ruleById,
            int matchingVersion,
            List<ChangeRecord> unappliedChanges,
            long earliestNanos,
            @Nullable Content predecessor) {}
}
