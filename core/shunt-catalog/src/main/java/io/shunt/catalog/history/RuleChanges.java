package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.Request;
import io.shunt.catalog.distribution.CompiledDeltas;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.codec.CanonicalRuleParser;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.RuleValidator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks a rule change against the newest version, and reduces it to the rules that differ. */
public final class RuleChanges {
    private static final int MAX_COMMENT_LENGTH = 2_000;
    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

    /** Excludes a margin for framing, so that every version can be read and backed up in one response. */
    private static final long MAX_CATALOG_BYTES = Limits.MAX_REQUEST_BYTES - (4L << 20);

    /** Small changes may exceed the limits by this much, so that an urgent ban fits into a full catalog. So may a rollback. */
    private static final int RESERVED_RULE_COUNT = 10_000;

    private static final long RESERVED_BYTES = 1 << 20;

    private final RuleTable base;
    private final int baseRuleCount;
    private final List<String> scorerNames;
    private final Set<String> upsertedIds;
    private final CompiledRules compiledRules;
    private final CompiledSizes sizes;
    private final List<ChangedRule> changedRules = new ArrayList<>();
    private final RuleDelta.Builder delta = RuleDelta.newBuilder();
    private int addedCount;
    private long byteCount;

    private record ChangedRule(String id, ByteString encoded) implements Comparable<ChangedRule> {
        @Override
        public int compareTo(ChangedRule other) {
            return id.compareTo(other.id);
        }
    }

    private RuleChanges(CatalogState state, RuleTable table, int upsertCount, ChangeCache cache) {
        upsertedIds = HashSet.newHashSet(upsertCount);
        base = table.getTable(state, state.headVersion());
        baseRuleCount = state.getVersion(state.headVersion()).getInfo().getRuleCount();
        byteCount = base.getByteCount();
        scorerNames = state.topology().getScorerNamesList();
        compiledRules = new CompiledRules(scorerNames, upsertCount);
        sizes = new CompiledSizes(base, compiledRules, cache);
    }

    /** Returns the command for the version that follows {@code state.headVersion()}, or throws {@link ShuntException}. */
    public static CatalogCommand.Builder createCommand(
            CatalogState state, RuleTable table, Request request, long wallTimeMillis) {
        return request.getChangeCache().getCommand(state, () -> evaluateChange(state, table, request, wallTimeMillis));
    }

    private static CatalogCommand.Builder evaluateChange(
            CatalogState state, RuleTable table, Request request, long wallTimeMillis) {
        ChangeRules options = request.getHeader().getChangeRules();
        checkLength("comment", options.getComment(), MAX_COMMENT_LENGTH);
        checkLength("idempotency_key", options.getIdempotencyKey(), MAX_IDEMPOTENCY_KEY_LENGTH);
        if (state.restoring()) {
            throw new ShuntException(ErrorCode.CATALOG_UNAVAILABLE, "a restore is incomplete; run it again first");
        }
        // An import names base_version=0. Any other sender expects the lost rules to stay.
        if (state.headVersion() == 0
                && state.topology().getLineage().getHighestVersion() > 0
                && !options.getReplaceAll()
                && !options.hasBaseVersion()) {
            throw new ShuntException(
                    ErrorCode.NO_RULE_VERSION,
                    "the catalog has lost its rules, so this change would become the whole catalog; restore a backup or import the rules first, or pass base_version=0");
        }
        request.getChangeCache().checkLimit(request.getPayload().size());
        RuleDelta requested = CatalogCodec.parse(RuleDelta.parser(), request.getPayload());
        checkRuleCount(
                requested.getUpsertsCount(),
                Limits.MAX_RULE_COUNT + (options.getIsRollback() ? RESERVED_RULE_COUNT : 0));
        long head = state.headVersion();
        RuleChanges changes = new RuleChanges(state, table, requested.getUpsertsCount(), request.getChangeCache());
        requested.getUpsertsList().forEach(rule -> changes.upsert(rule, options.getIsRollback()));
        changes.changedRules.sort(null);
        changes.changedRules.forEach(rule -> changes.delta.addUpserts(rule.encoded()));
        if (options.hasBaseVersion() && options.getBaseVersion() != head) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "base_version=%d, but the newest version is %d".formatted(options.getBaseVersion(), head));
        }
        changes.delete(requested.getDeletedIdsList(), options.getReplaceAll());
        changes.checkResult(head, options);
        long compiledBytes =
                changes.sizes.checkVersion(state.getVersion(head).getCompiledBytes(), options.getIsRollback());

        RuleDelta delta = changes.delta.build();
        ByteString encodedDelta = delta.toByteString();
        ByteString contentHash = ContentHashes.extend(state.getContentHash(head), encodedDelta);
        VersionInfo.Builder info = Lineages.createNextVersionInfo(head, state.topology())
                .setIsUnversionedImport(options.getIsUnversionedImport());
        StoredVersion version = StoredVersion.newBuilder()
                .setInfo(info.setAuthor(request.getAuthor())
                        .setComment(options.getComment())
                        .setCreatedAtMillis(wallTimeMillis)
                        .setRuleCount(changes.getRuleCount())
                        .setAddedCount(changes.addedCount)
                        .setModifiedCount(changes.delta.getUpsertsCount() - changes.addedCount)
                        .setDeletedCount(changes.delta.getDeletedIdsCount())
                        .setContentHash(contentHash))
                .setDelta(encodedDelta)
                .setCompiledBytes(compiledBytes)
                .setRequestKey(request.getKey())
                .setRequestHash(request.getContentHash())
                .build();
        CatalogCommand.Builder command = CatalogState.createCommand().addVersions(version);
        CompiledDelta compiled = changes.sizes.hasSkippedUpsert()
                ? null
                : CompiledDeltas.create(
                        state.getContentHash(head), contentHash, delta, changes.compiledRules, changes.scorerNames);
        return compiled == null ? command : command.setCompiledDelta(compiled);
    }

    private void upsert(ByteString requestedRule, boolean isRollback) {
        Rule canonicalRule = CanonicalRuleParser.parse(requestedRule);
        Rule rule = canonicalRule != null
                ? canonicalRule
                : RuleCodec.decode(CatalogCodec.parse(RuleRecord.parser(), requestedRule));
        if (!upsertedIds.add(rule.id())) {
            throw ShuntException.invalidArgument("upsert has more than one rule with id='%s'".formatted(rule.id()));
        }
        ByteString previous = base.findRule(rule.id());
        ByteString canonical =
                canonicalRule != null ? requestedRule : RuleCodec.encode(rule).toByteString();
        if (!previous.isEmpty() && canonical.equals(previous)) {
            return;
        }
        sizes.addRule(rule, canonical);
        if (!isRollback) {
            RuleValidator.validateNewItems(rule);
        }
        if (!previous.isEmpty()) {
            sizes.removeRule(rule.id(), previous);
        }
        changedRules.add(new ChangedRule(rule.id(), canonical));
        addedCount += previous.isEmpty() ? 1 : 0;
        byteCount += canonical.size() - previous.size();
    }

    private void delete(List<String> requestedIds, boolean replaceAll) {
        for (String id : requestedIds) {
            if (upsertedIds.contains(id)) {
                throw ShuntException.invalidArgument("id='%s' is in both upsert and delete".formatted(id));
            }
            if (base.findRule(id).isEmpty()) {
                throw ShuntException.invalidArgument("delete has id='%s', which is not a rule".formatted(id));
            }
        }
        List<String> candidates = replaceAll ? base.listIds() : requestedIds;
        candidates.stream()
                .filter(id -> !upsertedIds.contains(id))
                .sorted()
                .distinct()
                .forEach(id -> {
                    delta.addDeletedIds(id);
                    sizes.removeRule(id, base.findRule(id));
                    byteCount -= base.findRule(id).size();
                });
    }

    private void checkResult(long baseVersion, ChangeRules options) {
        boolean mayUseReserve =
                options.getIsRollback() || delta.build().getSerializedSize() <= HistoryLimits.MAX_SMALL_DELTA_BYTES;
        checkRuleCount(
                getRuleCount(),
                Math.max(baseRuleCount, Limits.MAX_RULE_COUNT + (mayUseReserve ? RESERVED_RULE_COUNT : 0)));
        long maxBytes = Math.max(base.getByteCount(), MAX_CATALOG_BYTES + (mayUseReserve ? RESERVED_BYTES : 0));
        if (byteCount > maxBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rules would take %d bytes, expected at most %d".formatted(byteCount, maxBytes));
        }
        if (options.getAllowMassDelete()) {
            return;
        }
        if (baseVersion == 0 && getRuleCount() == 0) {
            throw ShuntException.invalidArgument("the first version has no rules, and would clear every parcel");
        }
        int deletedCount = delta.getDeletedIdsCount();
        if (options.getReplaceAll()
                ? getRuleCount() == 0 || Limits.isMassOmission(deletedCount, baseRuleCount)
                : Limits.isMassDeletion(deletedCount, baseRuleCount)) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "the change deletes %d of %d rules; confirm it with allow_mass_delete"
                            .formatted(deletedCount, baseRuleCount));
        }
    }

    private int getRuleCount() {
        return baseRuleCount + addedCount - delta.getDeletedIdsCount();
    }

    private static void checkRuleCount(int ruleCount, int maxRuleCount) {
        if (ruleCount > maxRuleCount) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "rule_count=%d, expected at most %d".formatted(ruleCount, maxRuleCount));
        }
    }

    private static void checkLength(String name, String value, int maxLength) {
        if (value.length() > maxLength) {
            throw ShuntException.invalidArgument(
                    "%s has %d characters, expected at most %d".formatted(name, value.length(), maxLength));
        }
    }
}
