package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleChangePreview;
import io.shunt.api.RuleSet;
import io.shunt.api.RuleVersion;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangePreview;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.VersionInfo;
import java.time.Instant;
import java.util.AbstractList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Classifies catalog requests, and builds and reads their payloads. No event loop does the latter, which is O(rules). */
public final class CatalogCodec {
    private static final int MAX_STREAMED_BYTES = 4 << 10;

    private CatalogCodec() {}

    public static boolean isWrite(CatalogRequest request) {
        return request.hasChangeRules()
                || request.hasRestoreBackupPage()
                || changesProposal(request)
                || isTopologyChange(request);
    }

    public static boolean changesProposal(CatalogRequest request) {
        return request.hasProposeChange()
                || request.hasApproveProposal()
                || request.hasRejectProposal()
                || request.hasSettleProposal();
    }

    /** Returns whether a version in the response is the acknowledgement of a rule change. */
    public static boolean publishesRules(CatalogRequest request) {
        return request.hasChangeRules() || request.hasApproveProposal();
    }

    /** Returns the key under which {@code request} takes effect once. It is empty if there is none, and null if the kind takes none. */
    public static @Nullable String findIdempotencyKey(CatalogRequest request) {
        return switch (request.getKindCase()) {
            case CHANGE_RULES -> request.getChangeRules().getIdempotencyKey();
            case PROPOSE_CHANGE -> request.getProposeChange().getChange().getIdempotencyKey();
            case APPROVE_PROPOSAL -> request.getApproveProposal().getIdempotencyKey();
            case REJECT_PROPOSAL -> request.getRejectProposal().getIdempotencyKey();
            default -> null;
        };
    }

    public static void setIdempotencyKey(CatalogRequest.Builder request, String key) {
        switch (request.getKindCase()) {
            case CHANGE_RULES -> request.getChangeRulesBuilder().setIdempotencyKey(key);
            case PROPOSE_CHANGE ->
                request.getProposeChangeBuilder().getChangeBuilder().setIdempotencyKey(key);
            case APPROVE_PROPOSAL -> request.getApproveProposalBuilder().setIdempotencyKey(key);
            case REJECT_PROPOSAL -> request.getRejectProposalBuilder().setIdempotencyKey(key);
            default -> throw new IllegalArgumentException("kind=" + request.getKindCase());
        }
    }

    /** Returns the options of a rule change, of its preview or of its proposal, and otherwise the defaults. */
    public static ChangeRules getChangeOptions(CatalogRequest request) {
        return switch (request.getKindCase()) {
            case PREVIEW_CHANGE -> request.getPreviewChange();
            case PROPOSE_CHANGE -> request.getProposeChange().getChange();
            default -> request.getChangeRules();
        };
    }

    public static CatalogRequest.Builder encodeTokenCreation(TokenGrant grant) {
        return grant.hasExpiresAtMillis()
                ? CatalogRequest.newBuilder().setCreateExpiringToken(grant)
                : CatalogRequest.newBuilder().setCreateToken(grant);
    }

    /** Returns the token that {@code request} creates, and otherwise the default instance. */
    public static TokenGrant getCreatedToken(CatalogRequest request) {
        return request.hasCreateExpiringToken() ? request.getCreateExpiringToken() : request.getCreateToken();
    }

    public static boolean changesTokens(CatalogRequest request) {
        return request.hasCreateToken()
                || request.hasCreateExpiringToken()
                || request.hasRevokeToken()
                || request.getRestoreBackupPage().hasNewToken();
    }

    public static boolean isTopologyChange(CatalogRequest request) {
        return switch (request.getKindCase()) {
            case ADD_MEMBER,
                    SET_DRAINING,
                    REMOVE_MEMBER,
                    REPLACE_MEMBER,
                    RECONFIGURE_GROUP,
                    SET_DECOMMISSIONING,
                    SET_STATION_CLOSED,
                    START_REBALANCE,
                    CREATE_TOKEN,
                    CREATE_EXPIRING_TOKEN,
                    REVOKE_TOKEN,
                    ACCEPT_LOSS,
                    CHANGE_RECALL_JOB,
                    CHANGE_SETTINGS,
                    FINALIZE_UPGRADE,
                    PUBLISH_SCORERS,
                    REMOVE_SCORERS,
                    ACTIVATE_SCORERS -> true;
            case CHANGE_RULES,
                    RESTORE_BACKUP_PAGE,
                    PREVIEW_CHANGE,
                    GET_RULES,
                    GET_HISTORY,
                    GET_TOPOLOGY,
                    GET_BACKUP_PAGE,
                    GET_DELTA,
                    GET_ACTIVE_VERSION,
                    PROPOSE_CHANGE,
                    APPROVE_PROPOSAL,
                    REJECT_PROPOSAL,
                    SETTLE_PROPOSAL,
                    LIST_PROPOSALS,
                    GET_PROPOSAL,
                    GET_AUDIT,
                    KIND_NOT_SET -> false;
        };
    }

    /** Returns the version that {@code info} changed, or 0 if it is the first. */
    public static long getPreviousVersion(VersionInfo info) {
        return info.getVersion() - info.getSkippedVersionCount() - 1;
    }

    /** Returns the digest by which an export tells its version from another history's version with the same number. */
    public static String formatDigest(ByteString contentHash) {
        return HexFormat.of().formatHex(contentHash.toByteArray(), 0, Math.min(contentHash.size(), Long.BYTES));
    }

    public static CatalogRequest encodeChange(RuleChange change) {
        ChangeRules.Builder options = ChangeRules.newBuilder()
                .setComment(change.comment())
                .setAllowMassDelete(change.allowMassDelete())
                .setRecall(change.recall());
        switch (change.kind()) {
            case RuleChange.Edit() -> {}
            case RuleChange.Replacement(String source, String baseDigest) ->
                options.setReplaceAll(true).setSource(source).setBaseDigest(baseDigest);
            case RuleChange.Revert(long version) -> options.setRevertVersion(version);
            case RuleChange.Rollback(long version) -> options.setRollbackVersion(version);
        }
        if (change.baseVersion() != null) {
            options.setBaseVersion(change.baseVersion());
        }
        if (change.idempotencyKey() != null) {
            options.setIdempotencyKey(change.idempotencyKey());
        }
        RuleDelta.Builder delta = RuleDelta.newBuilder().addAllDeletedIds(change.delete());
        change.upsert().forEach(rule -> delta.addUpserts(RuleCodec.encode(rule).toByteString()));
        return CatalogRequest.newBuilder()
                .setChangeRules(options)
                .setPayload(delta.build().toByteString())
                .build();
    }

    /** Returns the request that previews {@code change}, which is a {@code change_rules} request. */
    public static CatalogRequest toPreviewRequest(CatalogRequest change) {
        return change.toBuilder().setPreviewChange(change.getChangeRules()).build();
    }

    public static RuleChangePreview decodePreview(CatalogResponse response) {
        RuleDelta delta = parse(RuleDelta.parser(), response.getPayload());
        ChangePreview preview = response.getPreview();
        return new RuleChangePreview(
                preview.getBaseVersion(),
                decodeUpserts(delta),
                List.copyOf(delta.getDeletedIdsList()),
                preview.getRuleCount(),
                preview.getRefusalsList().stream()
                        .map(refusal ->
                                new RuleChangePreview.Refusal(Failures.decodeCode(refusal), refusal.getMessage()))
                        .toList());
    }

    /** Reads the response to a {@code get_rules} request. */
    public static RuleSet decodeRuleSet(CatalogResponse response) {
        return new RuleSet(
                response.getVersion(),
                decodeUpserts(parse(RuleDelta.parser(), response.getPayload())),
                formatDigest(response.getContentHash()));
    }

    public static List<Rule> decodeUpserts(RuleDelta delta) {
        return List.copyOf(viewUpserts(delta));
    }

    /** Returns a list that decodes a rule on each access, so that one pass over a large change retains no garbage. */
    public static List<Rule> viewUpserts(RuleDelta delta) {
        return new AbstractList<>() {
            @Override
            public Rule get(int index) {
                return decodeRule(delta.getUpserts(index));
            }

            @Override
            public int size() {
                return delta.getUpsertsCount();
            }
        };
    }

    public static Rule decodeRule(ByteString encodedRule) {
        Rule rule = CanonicalRuleParser.parse(encodedRule);
        return rule != null ? rule : RuleCodec.decode(parse(RuleRecord.parser(), encodedRule));
    }

    /** Parses a message whose byte fields share the memory of {@code bytes}. Malformed input is INVALID_ARGUMENT. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        // A concatenation would be read as a stream, which copies each field several times.
        boolean isConcatenation = bytes.size() > MAX_STREAMED_BYTES
                && bytes.asReadOnlyByteBufferList().size() > 1;
        CodedInputStream input =
                (isConcatenation ? UnsafeByteOperations.unsafeWrap(bytes.toByteArray()) : bytes).newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw ShuntException.invalidArgument("malformed catalog payload: " + e.getMessage());
        }
    }

    public static RuleVersion decodeVersion(VersionInfo info) {
        return new RuleVersion(
                info.getVersion(),
                info.getAuthor(),
                info.getComment(),
                Instant.ofEpochMilli(info.getCreatedAtMillis()),
                info.getRuleCount(),
                info.getAddedCount(),
                info.getModifiedCount(),
                info.getDeletedCount());
    }

    public static CatalogRequest encodeHistoryRequest(long beforeVersion, int limit) {
        return CatalogRequest.newBuilder()
                .setGetHistory(
                        GetHistory.newBuilder().setBeforeVersion(beforeVersion).setLimit(limit))
                .build();
    }

    /** Returns whether the version changed a rule, or repeated one in an upsert. */
    public static boolean writesRules(VersionInfo info) {
        return info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount() > 0
                || info.getHasRepeatedRules();
    }
}
