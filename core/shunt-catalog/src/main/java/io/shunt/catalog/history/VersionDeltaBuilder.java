package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.protocol.wire.VersionInfo;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Combines the changes between two versions into one {@link VersionDelta}. */
public final class VersionDeltaBuilder {
    /** The tag and the length of one rule or id in a {@link RuleDelta}. */
    private static final int MAX_FRAMING_BYTES = 5;

    private final CatalogState state;
    private final GetDelta request;
    private final RuleTable firstTable;
    private final VersionDelta.Builder delta = VersionDelta.newBuilder();

    /** The newest form of each changed rule, whose encoding is empty while the rule does not exist. */
    private final Map<String, RuleForm.Builder> openFormById = new LinkedHashMap<>();

    private long byteCount;

    private VersionDeltaBuilder(CatalogState state, GetDelta request, RuleTable firstTable) {
        this.state = state;
        this.request = request;
        this.firstTable = firstTable;
    }

    /** Throws {@link ShuntException} if a version does not exist, or if the forms exceed the request's limit. */
    public static VersionDelta buildDelta(CatalogState state, RuleTable table, GetDelta request, ByteString proposal) {
        long toVersion = request.getToVersion();
        if (request.getFromVersion() < 1 || request.getFromVersion() > toVersion || toVersion > state.activeVersion()) {
            throw ShuntException.invalidArgument(
                    "from_version=%d and to_version=%d, expected an ascending pair from 1 to %d"
                            .formatted(request.getFromVersion(), toVersion, state.activeVersion()));
        }
        state.checkNotSkipped(request.getFromVersion());
        state.checkNotSkipped(toVersion);
        if (!request.getOmitsIntermediateForms()) {
            // After a large change every coordinator asks at once, and the refusal must not parse that change or replay
            // the
            // history.
            checkByteCount(
                    request,
                    state.listVersions(request.getFromVersion(), toVersion).stream()
                            .mapToLong(VersionDeltaBuilder::estimateChangeBytes)
                            .sum());
        }
        var builder = new VersionDeltaBuilder(state, request, table.getTable(state, request.getFromVersion()));
        for (StoredVersion version : state.listVersions(request.getFromVersion(), toVersion)) {
            VersionInfo info = version.getInfo();
            if (info.getAuthor().equals(Lineages.RECOVERY_AUTHOR)) {
                // A lost version may have cleared any scan, so the skipped numbers count as versions without rules.
                builder.renewAllForms(CatalogCodec.getPreviousVersion(info), info.getVersion());
            } else if (info.getMatchingVersion() != 0) {
                // Any rule may match other scans under a new matcher.
                builder.renewAllForms(info.getVersion() - 1, info.getVersion());
            }
            builder.addChange(version.getDelta(), version.getInfo().getVersion());
        }
        builder.addChange(proposal, toVersion + 1);
        request.getRuleIdsList().forEach(id -> builder.openFormById.computeIfAbsent(id, builder::createFirstForm));
        if (request.getIncludesScoreRules()) {
            builder.addScoreRules();
        }
        builder.openFormById.values().forEach(form -> builder.closeForm(form, toVersion + 1));
        return builder.delta
                .setFromVersion(request.getFromVersion())
                .setFromContentHash(state.getContentHash(request.getFromVersion()))
                .setToVersion(toVersion)
                .setContentHash(state.getContentHash(toVersion))
                .setRuleCount(state.getVersion(toVersion).getInfo().getRuleCount())
                .build();
    }

    /** Returns the bytes of the rules and deleted ids of {@code version}, rounded down. The earlier forms are not counted. */
    private static long estimateChangeBytes(StoredVersion version) {
        VersionInfo info = version.getInfo();
        long itemCount = (long) info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount();
        return Math.max(0, version.getDelta().size() - MAX_FRAMING_BYTES * itemCount);
    }

    private static void checkByteCount(GetDelta request, long byteCount) {
        long maxBytes = Math.min(request.getMaxBytes(), Limits.MAX_REQUEST_BYTES);
        if (byteCount > maxBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rules that changed after version=%d have over %d bytes; use a later version, or a sweep"
                            .formatted(request.getFromVersion(), maxBytes));
        }
    }

    /** Ends the form of every rule with {@code lastVersion}, and starts an equal one with {@code version}. */
    private void renewAllForms(long lastVersion, long version) {
        Set<String> ids = new LinkedHashSet<>(firstTable.listIds());
        ids.addAll(openFormById.keySet());
        for (String id : ids) {
            RuleForm.Builder form = openFormById.get(id);
            replaceForm(id, form != null ? form.getRule() : firstTable.findRule(id), lastVersion, version);
        }
    }

    private void addScoreRules() {
        for (String id : firstTable.listIds()) {
            RuleRecord rule = CatalogCodec.parse(RuleRecord.parser(), firstTable.findRule(id));
            if (!rule.getIsShadow() && rule.getConditions().hasMinScore()) {
                openFormById.computeIfAbsent(id, this::createFirstForm);
            }
        }
    }

    private void addChange(ByteString encodedChange, long version) {
        RuleDelta change = CatalogCodec.parse(RuleDelta.parser(), encodedChange);
        change.getDeletedIdsList().forEach(id -> replaceForm(id, ByteString.EMPTY, version - 1, version));
        change.getUpsertsList()
                .forEach(rule -> replaceForm(CatalogCodec.decodeRule(rule).id(), rule, version - 1, version));
    }

    private void replaceForm(String id, ByteString rule, long lastVersion, long version) {
        RuleForm.Builder previous =
                openFormById.put(id, RuleForm.newBuilder().setRule(rule).setFirstVersion(version));
        closeForm(previous != null ? previous : createFirstForm(id), lastVersion);
    }

    private RuleForm.Builder createFirstForm(String id) {
        return RuleForm.newBuilder().setRule(firstTable.findRule(id)).setFirstVersion(request.getFromVersion());
    }

    private void closeForm(RuleForm.Builder form, long lastVersion) {
        if (request.getOmitsIntermediateForms()
                && form.getFirstVersion() > request.getFromVersion()
                && lastVersion < request.getToVersion()) {
            return;
        }
        byteCount += form.getRule().size();
        checkByteCount(request, byteCount);
        if (!form.getRule().isEmpty()) {
            delta.addForms(form.setLastVersion(lastVersion)
                    .setMatchingVersion(state.getMatchingVersion(form.getFirstVersion())));
        }
    }
}
