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
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleValidator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Resolves a rule change of any kind to a diff, validates that, and builds the version which it would publish. */
public final class RuleChanges {
    private static final int MAX_COMMENT_LENGTH = 2_000;
    private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 256;

    /** Excludes a margin for framing, so that every version can be read and backed up in one response. */
    private static final long MAX_CATALOG_BYTES = Limits.MAX_REQUEST_BYTES - (4L << 20);

    /** Small changes may exceed the limits by this much, so that an urgent ban fits into a full catalog. So may a revert or rollback. */
    private static final int RESERVED_RULE_COUNT = 10_000;

    private static final long RESERVED_BYTES = 1 << 20;

    /**
     * A valid change.
     *
     * @param command appends its version
     * @param refusals the confirmations that the request lacks; {@code command} must not be appended unless this is empty
     * @param dependsOnOtherRules whether a later change of any rule could make the diff remove a ban that its author has not seen
     * @param intent what a proposal of the change stores
     */
    public record Evaluation(
            CatalogCommand command, List<Failure> refusals, boolean dependsOnOtherRules, ChangeIntent intent) {
        /** Returns {@code command}, or throws the first refusal. */
        public CatalogCommand requireCommand() {
            if (!refusals.isEmpty()) {
                throw Failures.toException(refusals.getFirst());
            }
            return command;
        }
    }

    private RuleChanges() {}

    /** Evaluates the change against {@code baseVersion}, or throws {@link ShuntException} if no confirmation makes it valid. */
    public static Evaluation evaluateChange(
            CatalogState state, long baseVersion, RuleTable table, Request request, long wallTimeMillis) {
        ChangeCache cache = request.getChangeCache();
        return cache.getEvaluation(state, baseVersion, () -> {
            ChangeRules options = request.getChangeOptions();
            checkPreconditions(state, baseVersion, options);
            cache.checkLimit(request.getPayload().size());
            RuleDelta requested = CatalogCodec.parse(RuleDelta.parser(), request.getPayload());
            checkRuleCount(requested.getUpsertsCount(), Limits.MAX_RULE_COUNT);
            checkDistinctIds(requested.getDeletedIdsList());
            var base = new ChangeBase(state, baseVersion, table.getTable(state, baseVersion), cache);
            var author =
                    new ChangeAuthor(request.getAuthor(), request.getHeader().hasProposeChange());
            ResolvedChange change = ChangeResolver.resolveChange(base, options, requested, author);
            // The approver of a proposal sees what each upsert replaces.
            if (change.getKind() == ChangeIntent.Kind.KIND_EDIT && !options.hasBaseVersion() && !author.isProposer()) {
                UnseenBans.checkEdit(base, change, request.getAuthor());
            }
            ChangeIntent intent = ChangeIntents.createIntent(baseVersion, options, change);
            StoredVersion.Builder version =
                    StoredVersion.newBuilder().setRequestKey(request.getKey()).setRequestHash(request.getContentHash());
            version.getInfoBuilder()
                    .setAuthor(request.getAuthor())
                    .setComment(options.getComment())
                    .setCreatedAtMillis(wallTimeMillis);
            recordIntent(base, intent, version);
            CatalogCommand command = createCommand(base, change, version, ChangeResolver.restoresStoredRules(options));
            int ruleCount = command.getVersions(0).getInfo().getRuleCount();
            return new Evaluation(
                    command, listRefusals(base, options, change, ruleCount), change.dependsOnOtherRules(), intent);
        });
    }

    /**
     * Returns the command that appends {@code proposal} to the newest version, or throws {@link ShuntException}. The version
     * has no time yet.
     */
    public static CatalogCommand evaluateProposal(
            CatalogState state, RuleTable table, ProposalRecord proposal, ChangeCache cache) {
        long baseVersion = state.headVersion();
        return cache.getEvaluation(state, baseVersion, () -> {
                    cache.checkLimit(proposal.getDelta().size());
                    ProposedChanges.checkNoConflict(state, table, proposal, 0, cache);
                    if (!proposal.getRequiresBase()) {
                        checkRulesNotLost(state, baseVersion);
                    }
                    var base = new ChangeBase(state, baseVersion, table.getTable(state, baseVersion), cache);
                    ResolvedChange change = ChangeResolver.resolveChange(
                            base,
                            ChangeRules.getDefaultInstance(),
                            CatalogCodec.parse(RuleDelta.parser(), proposal.getDelta()),
                            new ChangeAuthor(proposal.getProposer(), /* isProposer= */ true));
                    StoredVersion.Builder version = StoredVersion.newBuilder()
                            .setRequestKey(ProposedChanges.formatRequestKey(proposal.getId()));
                    version.getInfoBuilder()
                            .setAuthor(proposal.getProposer())
                            .setComment(proposal.getComment())
                            .setProposalId(proposal.getId())
                            .setApprover(proposal.getApprover());
                    if (proposal.hasIntent()) {
                        recordIntent(base, proposal.getIntent(), version);
                    } else if (!change.getUnchangedIds().isEmpty()) {
                        recordIntent(base, ChangeIntents.deriveIntent(proposal, base.rules()), version);
                    }
                    // Its items were checked when it was proposed, and it may be a revert or a rollback.
                    CatalogCommand command = createCommand(base, change, version, /* restoresStoredRules= */ true);
                    checkProposedDeletions(
                            base,
                            proposal,
                            change,
                            command.getVersions(0).getInfo().getRuleCount());
                    return new Evaluation(command, List.of(), /* dependsOnOtherRules= */ false, proposal.getIntent());
                })
                .command();
    }

    /** Returns the payload of a valid edit, with each rule as the catalog would store it. */
    public static ByteString canonicalizeEdit(Request request) {
        request.getChangeCache().checkLimit(request.getPayload().size());
        RuleDelta requested = CatalogCodec.parse(RuleDelta.parser(), request.getPayload());
        return RuleDelta.newBuilder()
                .addAllUpserts(ChangeResolver.encodeUpserts(
                                requested, request.getChangeOptions().getSource())
                        .values())
                .addAllDeletedIds(requested.getDeletedIdsList())
                .build()
                .toByteString();
    }

    /** Throws {@link ShuntException} if a text is too long, or if the catalog accepts no change now. */
    public static void checkRequest(CatalogState state, String comment, String idempotencyKey) {
        checkLength("comment", comment, MAX_COMMENT_LENGTH);
        checkLength("idempotency_key", idempotencyKey, MAX_IDEMPOTENCY_KEY_LENGTH);
        if (state.restoring()) {
            throw new ShuntException(ErrorCode.CATALOG_UNAVAILABLE, "a restore is incomplete; run it again first");
        }
    }

    private static void checkPreconditions(CatalogState state, long baseVersion, ChangeRules options) {
        checkRequest(state, options.getComment(), options.getIdempotencyKey());
        if (!options.hasBaseVersion()) {
            checkRulesNotLost(state, baseVersion);
        }
        if (options.hasBaseVersion() && options.getBaseVersion() != baseVersion) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "base_version=%d, but the newest version is %d".formatted(options.getBaseVersion(), baseVersion));
        }
    }

    /** The sender of every change expects some of the lost rules to stay: even a whole file keeps those of the sources. */
    private static void checkRulesNotLost(CatalogState state, long baseVersion) {
        if (baseVersion == 0 && Lineages.mayHaveLostVersions(state.topology())) {
            throw new ShuntException(
                    ErrorCode.NO_RULE_VERSION,
                    "the catalog has lost its rules, so this change would become the whole catalog; restore a backup first, or start a new history with base_version=0 (--base-version 0)");
        }
    }

    private static void checkDistinctIds(List<String> deletedIds) {
        Set<String> ids = new HashSet<>();
        for (String id : deletedIds) {
            if (!ids.add(id)) {
                throw ShuntException.invalidArgument("delete has id='%s' more than once".formatted(id));
            }
        }
    }

    private static void recordIntent(ChangeBase base, ChangeIntent intent, StoredVersion.Builder version) {
        if (FeatureGate.V0_6.isOpen(base.state().topology())) {
            ChangeIntent stored = ChangeIntents.reduceForVersion(
                    base, intent, version.getInfo().getAuthor());
            version.setIntent(stored)
                    .getInfoBuilder()
                    .setHasRepeatedRules(!stored.getUnchangedIds().isEmpty() || stored.getOmitsRepeatedIds());
        }
    }

    /** The catalog may have shrunk since the proposal. One of 0.5.0 has no intent, so only emptying the catalog is checked. */
    private static void checkProposedDeletions(
            ChangeBase base, ProposalRecord proposal, ResolvedChange change, int ruleCount) {
        int proposedRuleCount =
                base.state().getVersion(proposal.getBaseVersion()).getInfo().getRuleCount()
                        + proposal.getAddedCount()
                        - proposal.getDeletedCount();
        boolean needsCheck = proposal.hasIntent()
                ? !proposal.getIntent().getAllowMassDelete()
                : ruleCount == 0 && proposedRuleCount > 0;
        ChangeIntent.Kind kind = proposal.hasIntent() ? proposal.getIntent().getKind() : ChangeIntent.Kind.KIND_MERGE;
        String massDeletion = needsCheck ? MassDeletions.describeMassDeletion(base, kind, change, ruleCount) : null;
        if (massDeletion != null) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED, massDeletion + ", and was proposed without allow_mass_delete");
        }
    }

    /** {@code attribution} has the fields of the version that do not depend on its rules. */
    private static CatalogCommand createCommand(
            ChangeBase base, ResolvedChange change, StoredVersion.Builder attribution, boolean restoresStoredRules) {
        CatalogState state = base.state();
        RuleDelta delta = change.toDelta();
        int addedCount = (int) change.getEntries().stream()
                .filter(entry -> entry.before().isEmpty())
                .count();
        int ruleCount = base.getRuleCount() + addedCount - delta.getDeletedIdsCount();
        checkSize(
                base,
                change,
                ruleCount,
                restoresStoredRules || delta.getSerializedSize() <= HistoryLimits.MAX_SMALL_DELTA_BYTES);

        List<String> scorerNames = state.topology().getScorerNamesList();
        MatchingVersion matchingVersion = base.version() == 0
                ? MatcherUpgrade.getTargetVersion(state)
                : MatchingVersion.fromNumber(state.getMatchingVersion(base.version()));
        var compiledRules = new CompiledRules(scorerNames, matchingVersion, delta.getUpsertsCount());
        var sizes = new CompiledSizes(base.rules(), compiledRules, base.cache());
        ChangeCache.DiffChecks checks = base.cache().getDiffChecks(change);
        for (ResolvedChange.Entry entry : change.getEntries()) {
            if (!entry.after().isEmpty() && checks.areUpsertsValid) {
                sizes.addRule(entry.id(), entry.after(), () -> CatalogCodec.decodeRule(entry.after()));
            } else if (!entry.after().isEmpty()) {
                Rule rule = CatalogCodec.decodeRule(entry.after());
                sizes.addRule(rule, entry.after());
                validateUpsert(state, entry, rule, restoresStoredRules);
            }
            if (!entry.before().isEmpty()) {
                sizes.removeRule(entry.id(), entry.before());
            }
        }
        checks.areUpsertsValid = true;
        long compiledBytes =
                sizes.checkVersion(state.getVersion(base.version()).getCompiledBytes(), restoresStoredRules);

        ByteString encodedDelta = delta.toByteString();
        ByteString baseHash = state.getContentHash(base.version());
        ByteString contentHash = ContentHashes.extend(baseHash, encodedDelta);
        VersionInfo.Builder info = Lineages.createNextVersionInfo(base.version(), state.topology());
        StoredVersion version = attribution
                .setInfo(info.mergeFrom(attribution.getInfo())
                        .setRuleCount(ruleCount)
                        .setMatchingVersion(base.version() == 0 ? matchingVersion.getNumber() : 0)
                        .setAddedCount(addedCount)
                        .setModifiedCount(delta.getUpsertsCount() - addedCount)
                        .setDeletedCount(delta.getDeletedIdsCount())
                        .setContentHash(contentHash))
                .setDelta(encodedDelta)
                .setCompiledBytes(compiledBytes)
                .build();
        CatalogCommand.Builder command = CatalogState.createCommand().addVersions(version);
        CompiledDelta compiled = sizes.hasSkippedUpsert()
                ? null
                : CompiledDeltas.create(baseHash, contentHash, delta, compiledRules, scorerNames);
        return (compiled == null ? command : command.setCompiledDelta(compiled)).build();
    }

    private static void validateUpsert(
            CatalogState state, ResolvedChange.Entry entry, Rule rule, boolean isStoredRule) {
        String feature = FeatureGate.V0_6.isOpen(state.topology()) ? null : RuleValidator.findGatedFeature(rule);
        if (feature != null) {
            FeatureGate.V0_6.requireOpen(state.topology(), feature);
        }
        if (!isStoredRule) {
            RuleValidator.validateNewItems(
                    rule, entry.before().isEmpty() ? null : CatalogCodec.decodeRule(entry.before()));
        }
    }

    private static void checkSize(ChangeBase base, ResolvedChange change, int ruleCount, boolean mayUseReserve) {
        checkRuleCount(
                ruleCount,
                Math.max(base.getRuleCount(), Limits.MAX_RULE_COUNT + (mayUseReserve ? RESERVED_RULE_COUNT : 0)));
        long baseBytes = base.rules().getByteCount();
        long byteCount = baseBytes
                + change.getEntries().stream()
                        .mapToLong(
                                entry -> entry.after().size() - entry.before().size())
                        .sum();
        long maxBytes = Math.max(baseBytes, MAX_CATALOG_BYTES + (mayUseReserve ? RESERVED_BYTES : 0));
        if (byteCount > maxBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rules would take %d bytes, expected at most %d".formatted(byteCount, maxBytes));
        }
    }

    private static List<Failure> listRefusals(
            ChangeBase base, ChangeRules options, ResolvedChange change, int ruleCount) {
        List<Failure> refusals = new ArrayList<>();
        if (!options.getAllowMassDelete()) {
            if (base.version() == 0 && ruleCount == 0) {
                throw ShuntException.invalidArgument("the first version has no rules, and would clear every parcel");
            }
            String massDeletion = MassDeletions.describeMassDeletion(base, change.getKind(), change, ruleCount);
            if (massDeletion != null) {
                refusals.add(Failures.create(
                        ErrorCode.CONFIRMATION_REQUIRED,
                        massDeletion + "; confirm it with allow_mass_delete (--allow-mass-delete)"));
            }
        }
        if (!options.hasBaseVersion() && !change.getConflicts().isEmpty()) {
            refusals.add(Failures.create(
                    ErrorCode.VERSION_CONFLICT,
                    String.join("; ", change.getConflicts())
                            + "; review a preview (--dry-run), and confirm it with its base_version (--base-version)"));
        }
        return refusals;
    }

    private static void checkRuleCount(int ruleCount, int maxRuleCount) {
        if (ruleCount > maxRuleCount) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "rule_count=%d, expected at most %d".formatted(ruleCount, maxRuleCount));
        }
    }

    private static void checkLength(String name, String value, int maxLength) {
        int characterCount = RuleValidator.countCharacters(value);
        if (characterCount > maxLength) {
            throw ShuntException.invalidArgument(
                    "%s has %d characters, expected at most %d".formatted(name, characterCount, maxLength));
        }
    }
}
