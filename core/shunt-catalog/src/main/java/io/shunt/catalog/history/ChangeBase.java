package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version that a rule change applies to, and the history up to it.
 *
 * @param rules those of {@code version}
 * @param cache moves the evaluation to the compilation thread before it reads much of the history
 */
record ChangeBase(CatalogState state, long version, RuleTable rules, ChangeCache cache) {
    private static final int MAX_LISTED_VERSION_COUNT = 3;

    static Stream<String> streamChangedIds(StoredVersion stored) {
        return streamChangedIds(stored.getDelta());
    }

    static Stream<String> streamChangedIds(ByteString encodedDelta) {
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), encodedDelta);
        return Stream.concat(
                delta.getUpsertsList().stream().map(SortedRules::readId), delta.getDeletedIdsList().stream());
    }

    /** Returns the rules that the version changed or repeated. */
    static Stream<String> streamWrittenIds(StoredVersion stored) {
        return Stream.concat(streamChangedIds(stored), ChangeIntents.listRepeatedIds(stored.getIntent()).stream());
    }

    static boolean writesRules(StoredVersion stored) {
        return CatalogCodec.writesRules(stored.getInfo());
    }

    static String describeVersion(VersionInfo info) {
        String comment = info.getComment().isEmpty() ? "" : " (" + RuleField.quote(info.getComment()) + ")";
        return "version %d by %s%s".formatted(info.getVersion(), info.getAuthor(), comment);
    }

    int getRuleCount() {
        return state.getVersion(version).getInfo().getRuleCount();
    }

    /** Returns a version that a request names, or throws {@link ShuntException}. */
    StoredVersion requireVersion(long requestedVersion) {
        if (requestedVersion < 1 || requestedVersion > version) {
            throw ShuntException.invalidArgument("version=%d, expected 1 to %d".formatted(requestedVersion, version));
        }
        state.checkNotSkipped(requestedVersion);
        return state.getVersion(requestedVersion);
    }

    /** Returns the versions above {@code afterVersion}, newest first. */
    List<StoredVersion> listVersionsAfter(long afterVersion) {
        cache.checkLimit(state.history().getByteCount());
        return state.listVersions(afterVersion, version).reversed();
    }

    @Nullable
    VersionInfo findVersionByDigest(String digest) {
        return listVersionsAfter(0).stream()
                .map(StoredVersion::getInfo)
                .filter(info -> CatalogCodec.formatDigest(info.getContentHash()).equalsIgnoreCase(digest))
                .findFirst()
                .orElse(null);
    }

    RuleTable getRulesAt(long pastVersion) {
        return pastVersion == version ? rules : cache.getPastRules(state, rules, pastVersion);
    }

    /** Names the versions above {@code afterVersion} that last changed or repeated a rule in {@code ids}. The result is empty if none did. */
    String describeLastChanges(long afterVersion, Collection<String> ids) {
        Set<String> remainingIds = new HashSet<>(ids);
        Set<String> describedRepetitions = new HashSet<>();
        List<String> descriptions = new ArrayList<>();
        for (StoredVersion stored : listVersionsAfter(afterVersion)) {
            if (remainingIds.isEmpty() || descriptions.size() > MAX_LISTED_VERSION_COUNT) {
                break;
            }
            List<String> changedIds =
                    streamChangedIds(stored).filter(remainingIds::remove).toList();
            List<String> repeatedIds = ChangeIntents.listRepeatedIds(stored.getIntent()).stream()
                    .filter(id -> remainingIds.contains(id) && describedRepetitions.add(id))
                    .toList();
            if (!changedIds.isEmpty() || !repeatedIds.isEmpty()) {
                descriptions.add(
                        descriptions.size() == MAX_LISTED_VERSION_COUNT
                                ? "earlier versions changed more"
                                : describeVersion(stored.getInfo()) + " " + describeWrites(changedIds, repeatedIds));
            }
        }
        if (descriptions.isEmpty()) {
            findOmittedRepetitions(listVersionsAfter(afterVersion), remainingIds).entrySet().stream()
                    .limit(MAX_LISTED_VERSION_COUNT)
                    .forEach(entry -> descriptions.add(describeVersion(entry.getValue()) + " may have repeated "
                            + RuleField.quote(entry.getKey())));
        }
        return String.join("; ", descriptions);
    }

    /**
     * Returns those of {@code ids} that one of {@code versions}, newest first, may have repeated without storing the id, with that
     * version. The last stored write of such a rule is a repetition by the same author.
     */
    Map<String, VersionInfo> findOmittedRepetitions(List<StoredVersion> versions, Collection<String> ids) {
        Map<String, VersionInfo> newestByAuthor = new HashMap<>();
        versions.stream()
                .filter(stored -> stored.getIntent().getOmitsRepeatedIds())
                .forEach(stored -> newestByAuthor.putIfAbsent(stored.getInfo().getAuthor(), stored.getInfo()));
        if (newestByAuthor.isEmpty()) {
            return Map.of();
        }
        Map<String, VersionInfo> versionById = new TreeMap<>();
        findLastRepetitions(0, ids).forEach((id, repetition) -> {
            VersionInfo newest = newestByAuthor.get(repetition.getAuthor());
            if (newest != null && newest.getVersion() > repetition.getVersion()) {
                versionById.put(id, newest);
            }
        });
        return versionById;
    }

    /** Returns those of {@code ids} whose last stored write is a repetition above {@code afterVersion}, with its version. */
    Map<String, VersionInfo> findLastRepetitions(long afterVersion, Collection<String> ids) {
        Set<String> remainingIds = new HashSet<>(ids);
        Map<String, VersionInfo> versionById = new HashMap<>();
        for (StoredVersion stored : listVersionsAfter(afterVersion)) {
            if (remainingIds.isEmpty()) {
                break;
            }
            streamChangedIds(stored).forEach(remainingIds::remove);
            ChangeIntents.listRepeatedIds(stored.getIntent()).stream()
                    .filter(remainingIds::remove)
                    .forEach(id -> versionById.put(id, stored.getInfo()));
        }
        return versionById;
    }

    /** Returns whether a token other than {@code author} was the last to change or repeat one of {@code ids}. */
    boolean hasLastWriteByOthers(String author, Collection<String> ids) {
        Set<String> remainingIds = new HashSet<>(ids);
        for (StoredVersion stored : listVersionsAfter(0)) {
            if (remainingIds.isEmpty()) {
                break;
            }
            int previousCount = remainingIds.size();
            streamWrittenIds(stored).forEach(remainingIds::remove);
            if (remainingIds.size() < previousCount
                    && !stored.getInfo().getAuthor().equals(author)) {
                return true;
            }
        }
        return false;
    }

    /** One of the lists is not empty. */
    static String describeWrites(List<String> changedIds, List<String> repeatedIds) {
        return changedIds.isEmpty()
                ? "repeated " + ResolvedChange.formatIds(repeatedIds)
                : "changed " + ResolvedChange.formatIds(changedIds);
    }

    /** Returns those of {@code ids} that a token other than {@code author} has written since the rule was last deleted. */
    List<String> findIdsWrittenByOthers(String author, Collection<String> ids) {
        Set<String> remainingIds = new HashSet<>(ids);
        List<String> writtenIds = new ArrayList<>();
        for (StoredVersion stored : listVersionsAfter(0)) {
            if (remainingIds.isEmpty()) {
                break;
            }
            RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), stored.getDelta());
            delta.getDeletedIdsList().forEach(remainingIds::remove);
            if (!stored.getInfo().getAuthor().equals(author)) {
                streamWrittenIds(stored).filter(remainingIds::remove).forEach(writtenIds::add);
            }
        }
        return writtenIds;
    }
}
