package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RuleMatcher;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.rules.DeltaIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds the matches that one query retains. Equal matches and equal rule ids are shared, so a collection has few objects to copy. */
public final class MatchPool {
    private static final int MAX_DECODED_BYTES = 32 << 10;
    private static final int RULE_ID_OVERHEAD_BYTES = 48;

    /** A match with its two lists and its entry in {@link #matches}. */
    private static final int MATCH_OVERHEAD_BYTES = 160;

    private static final int REFERENCE_BYTES = 4;

    /** No row is charged for its shadow rules, so further encodings with them are decoded for each row. */
    private static final int MAX_SHADOW_ENCODING_BYTES = 1 << 20;

    private static final DeltaIndex.CountedMatch NO_MATCH = new DeltaIndex.CountedMatch(RuleMatcher.Match.CLEAR, 0);

    private final MemoryBudget.Reservation memory;
    private final Map<ByteString, DeltaIndex.CountedMatch> matchByEncoding = new HashMap<>();
    private final Map<String, String> ruleIds = new HashMap<>();
    private final Map<RuleMatcher.Match, RuleMatcher.Match> matches = new HashMap<>();
    private long matchCount;
    private long shadowEncodingBytes;

    /** What the distinct matches with shadow rules hold beyond the reservation. */
    private long unreservedShadowBytes;

    public MatchPool(MemoryBudget.Reservation memory) {
        this.memory = memory;
    }

    /** Decodes a {@link TaskOutput.Match}, which is null for a clear row. */
    public DeltaIndex.CountedMatch decodeMatch(@Nullable ByteString encoding) {
        DeltaIndex.CountedMatch match = encoding == null ? NO_MATCH : matchByEncoding.get(encoding);
        if (match == null) {
            // The encoding shares the buffer of its whole output.
            byte[] copy = requireNonNull(encoding).toByteArray();
            match = copy.length > MAX_DECODED_BYTES ? PackedRuleIds.wrapMatch(copy) : decodeRuleIds(encoding);
            boolean isCharged = copy.length > MAX_DECODED_BYTES
                    || match.match().shadowRuleIds().isEmpty();
            shadowEncodingBytes += isCharged ? 0 : copy.length + MATCH_OVERHEAD_BYTES;
            if (isCharged || shadowEncodingBytes <= MAX_SHADOW_ENCODING_BYTES) {
                matchByEncoding.put(UnsafeByteOperations.unsafeWrap(copy), match);
            }
        }
        return match;
    }

    private DeltaIndex.CountedMatch decodeRuleIds(ByteString encoding) {
        TaskOutput.Match decoded = CatalogCodec.parse(TaskOutput.Match.parser(), encoding);
        return new DeltaIndex.CountedMatch(
                shareMatch(MatchCodec.decode(decoded, decoded.getRuleIdsList())), decoded.getBlockingRuleCount());
    }

    /** Returns the equal of {@code match} that a row retains instead of {@code previous}, or throws {@link ShuntException}. */
    public RuleMatcher.Match replaceMatch(RuleMatcher.@Nullable Match previous, RuleMatcher.Match match) {
        RuleMatcher.Match released = previous == null ? RuleMatcher.Match.CLEAR : previous;
        matchCount += match.ruleIds().size() - released.ruleIds().size();
        if (matchCount > Limits.MAX_MATCHES_PER_QUERY) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows have over %d rule matches in total; select fewer rows or narrow the rules"
                            .formatted(Limits.MAX_MATCHES_PER_QUERY));
        }
        RuleMatcher.Match retained =
                match.isEmpty() || match.ruleIds() instanceof PackedRuleIds ? match : shareMatch(match);
        memory.reserve(estimateHeapBytes(match) - estimateHeapBytes(released) + unreservedShadowBytes);
        unreservedShadowBytes = 0;
        return retained;
    }

    /** Returns the heap that the shadow rule ids of one row would hold if no other row shared them. */
    static long estimateShadowBytes(RuleMatcher.Match match) {
        long bytes = 0;
        for (int index = 0; index < match.shadowRuleIds().size(); index++) {
            bytes += RULE_ID_OVERHEAD_BYTES + match.shadowRuleIds().get(index).length();
        }
        return bytes;
    }

    /** Returns the heap that the rule ids of one row hold. Broad rules can make that far more than the row itself. */
    static long estimateHeapBytes(RuleMatcher.Match match) {
        long bytes = (long) RULE_ID_OVERHEAD_BYTES * match.ruleIds().size();
        if (match.ruleIds() instanceof PackedRuleIds packed) {
            return bytes + packed.getTextBytes();
        }
        for (int index = 0; index < match.ruleIds().size(); index++) {
            bytes += match.ruleIds().get(index).length();
        }
        return bytes;
    }

    private RuleMatcher.Match shareMatch(RuleMatcher.Match match) {
        RuleMatcher.Match sharedMatch = matches.get(match);
        if (sharedMatch != null) {
            return sharedMatch;
        }
        if (!match.shadowRuleIds().isEmpty()) {
            unreservedShadowBytes += MATCH_OVERHEAD_BYTES;
        }
        for (String id : match.shadowRuleIds()) {
            unreservedShadowBytes +=
                    REFERENCE_BYTES + (ruleIds.containsKey(id) ? 0 : 2 * (RULE_ID_OVERHEAD_BYTES + id.length()));
        }
        sharedMatch = new RuleMatcher.Match(
                match.verdict(), shareIds(match.ruleIds()), shareIds(match.shadowRuleIds()), match.isShadowTruncated());
        matches.put(sharedMatch, sharedMatch);
        return sharedMatch;
    }

    private List<String> shareIds(List<String> ids) {
        String[] sharedIds = new String[ids.size()];
        Arrays.setAll(sharedIds, index -> ruleIds.computeIfAbsent(ids.get(index), id -> id));
        return List.of(sharedIds);
    }
}
