package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.rules.CompiledRules;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compiles the upserts of one change, and refuses a version whose index would not fit into a worker's default heap. Only
 * new changes pass through it, so its limits keep no stored version from loading.
 */
public final class CompiledSizes {
    static final long MAX_RULE_BYTES = 128 << 20;

    /** Refuses a contrived change long before it fills a version, because other changes wait while it compiles. */
    private static final long MAX_EXPANSION = 40;

    /** A worker holds the active version while it builds the next, which takes about twice the size of the result. */
    public static final long MAX_VERSION_BYTES = 576 << 20;

    /** A change that adds at most this may use the reserve, so that an urgent ban fits into a full catalog. */
    private static final long MAX_SMALL_GROWTH_BYTES = 64 << 10;

    static final long RESERVE_BYTES = 32 << 20;

    private final RuleTable base;
    private final CompiledRules upserts;
    private final ChangeCache cache;
    private final Set<String> removedIds = new HashSet<>();
    private boolean hasSkippedUpsert;
    private long removedEncodedBytes;
    private long upsertedBytes;
    private long upsertedEncodedBytes;

    public CompiledSizes(RuleTable base, CompiledRules upserts, ChangeCache cache) {
        this.cache = cache;
        this.base = base;
        this.upserts = upserts;
    }

    /** Throws {@link ShuntException} if {@code rule} is invalid or past a limit. */
    public void addRule(Rule rule, ByteString encoded) {
        addRule(rule.id(), encoded, () -> rule);
    }

    /** Calls {@code decodeRule} only if no earlier evaluation has compiled the rule. */
    void addRule(String id, ByteString encoded, Supplier<Rule> decodeRule) {
        hasSkippedUpsert |= cache.hasUpsert(encoded);
        long ruleBytes = cache.measureUpsert(encoded, () -> upserts.add(decodeRule.get(), MAX_RULE_BYTES));
        if (ruleBytes > MAX_RULE_BYTES) {
            throw createError("rule id='%s'".formatted(id), MAX_RULE_BYTES);
        }
        upsertedBytes += ruleBytes;
        upsertedEncodedBytes += encoded.size();
        long maxChangeBytes = Math.max(MAX_RULE_BYTES, MAX_EXPANSION * upsertedEncodedBytes);
        if (upsertedBytes > maxChangeBytes) {
            throw createError("the changed rules up to id='%s'".formatted(id), maxChangeBytes);
        }
        if (upsertedBytes > MAX_VERSION_BYTES + RESERVE_BYTES) {
            throw createError("the rules", MAX_VERSION_BYTES);
        }
    }

    /** Returns whether {@code upserts} lacks a rule, because an earlier evaluation compiled it. */
    boolean hasSkippedUpsert() {
        return hasSkippedUpsert;
    }

    /** Notes that the change replaces or deletes a rule of the base. */
    void removeRule(String id, ByteString encoded) {
        removedIds.add(id);
        removedEncodedBytes += encoded.size();
    }

    /**
     * Returns the compiled size of the new version, or throws {@link ShuntException}.
     *
     * @param recordedBaseBytes that of the base, or 0 if an earlier release stored it
     * @param isRollback whether a change of any size may use the reserve
     */
    public long checkVersion(long recordedBaseBytes, boolean isRollback) {
        long keptBytes = recordedBaseBytes > 0 && 2 * removedEncodedBytes < base.getByteCount()
                ? Math.max(0, recordedBaseBytes - measureRules(removedIds.stream()))
                : measureRules(base.listIds().stream().filter(id -> !removedIds.contains(id)));
        long versionBytes = keptBytes + upsertedBytes;
        if (versionBytes > MAX_VERSION_BYTES + (isRollback ? RESERVE_BYTES : 0)
                && !mayExceedLimit(
                        recordedBaseBytes > 0 ? recordedBaseBytes : keptBytes + measureRules(removedIds.stream()),
                        versionBytes)) {
            throw createError("the rules", MAX_VERSION_BYTES);
        }
        return versionBytes;
    }

    /** An earlier release may have stored a base that is past the reserve too. */
    private static boolean mayExceedLimit(long baseBytes, long versionBytes) {
        long reserveEnd = MAX_VERSION_BYTES + RESERVE_BYTES;
        return versionBytes - baseBytes <= MAX_SMALL_GROWTH_BYTES
                && (versionBytes <= reserveEnd || baseBytes > reserveEnd);
    }

    private long measureRules(Stream<String> ids) {
        return ids.map(base::findRule)
                .mapToLong(rule -> cache.measureStoredRule(
                        rule,
                        () -> CompiledRules.measureRule(
                                CatalogCodec.decodeRule(rule),
                                upserts.getMatchingVersion(),
                                MAX_VERSION_BYTES + RESERVE_BYTES)))
                .sum();
    }

    private static ShuntException createError(String subject, long maxBytes) {
        return new ShuntException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s would take over %d bytes on a worker, with all spellings of the names and keywords"
                        .formatted(subject, maxBytes));
    }
}
