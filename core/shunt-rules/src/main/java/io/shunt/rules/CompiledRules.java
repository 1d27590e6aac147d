package io.shunt.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.ibm.icu.util.VersionInfo;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import java.util.List;
import java.util.Objects;

/**
 * Validated and normalized rules, which one process can compile for {@link RuleIndex#applyCompiled} in others. Not
 * thread-safe.
 */
public final class CompiledRules {
    /**
     * Raise it with every change of the encoded bytes or their meaning: the layout, the normalization, the legal forms, the
     * terms or a hash. A process that used another release's compiled rules would miss matches.
     */
    static final int FORMAT_VERSION = 7;

    final RuleStore store;
    private final List<String> scorerNames;

    private final MatchingVersion version;

    /** Compiles for {@link MatchingVersion#LATEST}. */
    public CompiledRules(List<String> scorerNames, int expectedRuleCount) {
        this(scorerNames, MatchingVersion.LATEST, expectedRuleCount);
    }

    public CompiledRules(List<String> scorerNames, MatchingVersion version, int expectedRuleCount) {
        this.version = version;
        this.scorerNames = scorerNames;
        store = new RuleStore(expectedRuleCount);
    }

    /** Returns a name that is equal in processes that compile alike. The releases of Java and ICU decide the Unicode tables. */
    public static String getFormat(List<String> scorerNames) {
        return FORMAT_VERSION + "/" + Runtime.version().feature() + "/" + VersionInfo.ICU_VERSION + "/" + scorerNames;
    }

    /** Throws {@link ShuntException} if {@link RuleValidator} rejects {@code rule}. */
    public void add(Rule rule) {
        add(rule, Long.MAX_VALUE);
    }

    /**
     * Like {@link #add(Rule)}, and returns the rule's compiled size: about the heap that it takes in a {@link RuleIndex}. If
     * that exceeds {@code maxBytes}, the result is any larger number, and this instance must be discarded.
     */
    public long add(Rule rule, long maxBytes) {
        CompiledConditions conditions = RuleValidator.compile(rule, scorerNames);
        return store.add(rule.id(), RuleEffect.of(rule), conditions, version, maxBytes);
    }

    /** Returns what {@link #add(Rule, long)} returns, whichever scorer {@code rule} names. */
    public static long measureRule(Rule rule, MatchingVersion version, long maxBytes) {
        String scorer = Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER);
        return new CompiledRules(List.of(scorer), version, 1).add(rule, maxBytes);
    }

    public MatchingVersion getMatchingVersion() {
        return version;
    }

    public long getHeapBytes() {
        return store.getHeapBytes();
    }

    public ByteString encode() {
        return UnsafeByteOperations.unsafeWrap(store.encode());
    }
}
