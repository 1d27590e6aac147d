package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.catalog.audit.AuditEvents;
import io.shunt.catalog.audit.AuditPages;
import io.shunt.catalog.backup.BackupSections;
import io.shunt.catalog.backup.Backups;
import io.shunt.catalog.backup.DeletionMasks;
import io.shunt.catalog.history.ChangeCache;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.RuleChanges;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.history.StagedChange;
import io.shunt.catalog.history.UpgradeSizes;
import io.shunt.catalog.history.VersionDeltaBuilder;
import io.shunt.catalog.placement.PlacementChanges;
import io.shunt.catalog.placement.PlannedChanges;
import io.shunt.catalog.proposal.ProposalEvaluator;
import io.shunt.catalog.proposal.ProposalRepairs;
import io.shunt.catalog.proposal.ProposalViews;
import io.shunt.catalog.proposal.Proposals;
import io.shunt.catalog.recovery.FirstTopology;
import io.shunt.catalog.scorer.ScorerUsage;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.UnknownFields;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangePreview;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TopologyChangeRecord;
import io.shunt.protocol.wire.VersionList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;

/** Evaluates a request against one state. It runs on the background executor, and changes nothing. */
final class RequestEvaluator {
    private static final int DEFAULT_HISTORY_LIMIT = 100;
    private static final int MAX_HISTORY_LIMIT = 1_000;

    /** A change is staged again if another has touched its rules meanwhile. After this many attempts, it is committed directly. */
    private static final int MAX_STAGING_COUNT = 2;

    /** Leaves a margin for the other fields of the response. */
    private static final int MAX_PREVIEW_BYTES = Limits.MAX_REQUEST_BYTES - (1 << 20);

    private final UpgradeSizes upgradeSizes;
    private final RuleTable table;
    private final EventLoop clock;
    private final HistoryLimits limits;

    /** Throws unless most replicas of the given topology could start it. */
    private final BiFunction<CatalogState, ClusterState, CatalogGeneration> createNextGeneration;

    sealed interface Decision {
        /** The request is a read, or a write that the state already has. */
        record Respond(CatalogResponse response) implements Decision {}

        /** The request is evaluated again after the command. */
        record Append(ByteString command) implements Decision {}

        /** The request is evaluated again after {@link RequestEvaluator#createCompilation}, and other writes go first. */
        record Compile() implements Decision {}

        /** The request is evaluated again after workers have indexed {@code change}, and other writes go first. */
        record Stage(StagedChange change) implements Decision {}
    }

    RequestEvaluator(
            UpgradeSizes upgradeSizes,
            RuleTable table,
            EventLoop clock,
            HistoryLimits limits,
            BiFunction<CatalogState, ClusterState, CatalogGeneration> createNextGeneration) {
        this.createNextGeneration = createNextGeneration;
        this.limits = limits;
        this.upgradeSizes = upgradeSizes;
        this.table = table;
        this.clock = clock;
    }

    Decision evaluate(CatalogState state, Request request) {
        try {
            CatalogRequest header = request.getHeader();
            if (state.topology().getLineage().getAwaitsRestore() && !header.hasRestoreBackupPage()) {
                throw new ShuntException(ErrorCode.PERMISSION_DENIED, FirstTopology.AWAITS_RESTORE_MESSAGE);
            }
            UnknownFields.checkAllFields(header);
            return switch (header.getKindCase()) {
                case PROPOSE_CHANGE, APPROVE_PROPOSAL, REJECT_PROPOSAL, SETTLE_PROPOSAL ->
                    changeProposal(state, request);
                case LIST_PROPOSALS ->
                    respond(CatalogResponse.newBuilder()
                            .setPayload(ProposalViews.listProposals(
                                            state, header.getListProposals(), request.getPinnedVersion())
                                    .toByteString()));
                case GET_PROPOSAL ->
                    respond(ProposalViews.getProposal(state, header.getGetProposal(), request.getPinnedVersion()));
                case GET_AUDIT ->
                    respond(CatalogResponse.newBuilder()
                            .setPayload(AuditPages.createPage(state, header.getGetAudit(), request.getPinnedVersion())
                                    .toByteString()));
                case CHANGE_RULES -> changeRules(state, request);
                case PREVIEW_CHANGE -> respond(previewChange(state, request));
                case GET_RULES -> respond(getRules(state, header.getGetRules(), request.getPinnedVersion()));
                case GET_HISTORY -> respond(getHistory(state, header.getGetHistory(), request.getPinnedVersion()));
                case GET_DELTA ->
                    respond(CatalogResponse.newBuilder()
                            .setVersion(header.getGetDelta().getToVersion())
                            .setPayload(VersionDeltaBuilder.buildDelta(
                                            state, table, header.getGetDelta(), request.getPayload())
                                    .toByteString()));
                case GET_TOPOLOGY -> respond(getTopology(state));
                case GET_BACKUP_PAGE -> respond(getBackupPage(state, request));
                case RESTORE_BACKUP_PAGE -> restoreBackupPage(state, request);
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
                        CHANGE_SETTINGS,
                        FINALIZE_UPGRADE,
                        PUBLISH_SCORERS,
                        REMOVE_SCORERS,
                        ACTIVATE_SCORERS -> changeTopology(state, request);
                case CHANGE_RECALL_JOB -> changeRecallJob(state, request);
                case GET_ACTIVE_VERSION, KIND_NOT_SET ->
                    throw ShuntException.invalidArgument("unknown catalog request kind");
            };
        } catch (ShuntException e) {
            return respond(CatalogResponse.newBuilder().setFailure(Failures.fromException(e)));
        } catch (ChangeCache.InlineLimitException _) {
            return new Decision.Compile();
        }
    }

    /** Returns work for another thread, which fills the cache of a rule change. Its decision counts only if it was interrupted or stages the change. */
    Callable<Decision> createCompilation(CatalogState state, Request request) {
        request.getChangeCache().removeLimit();
        var evaluator = new RequestEvaluator(
                upgradeSizes,
                table.getTable(state, getBaseVersion(state, request)).copy(),
                clock,
                limits,
                createNextGeneration);
        return () -> evaluator.evaluate(state, request);
    }

    private Decision changeRules(CatalogState state, Request request) {
        StoredVersion original = state.findVersion(request.getKey());
        if (original == null || state.restoring()) {
            if (state.topology().getRequireApproval()) {
                throw new ShuntException(
                        ErrorCode.PERMISSION_DENIED,
                        "require_approval=true, so the change needs a proposal (POST /v1/rules/proposals), which another token approves");
            }
            CatalogCommand command = evaluateChange(state, request).requireCommand();
            limits.checkChange(state.history(), command.getVersions(0));
            return publishVersion(state, request, command);
        }
        long version = original.getInfo().getVersion();
        if (!original.getRequestHash().equals(request.getContentHash())) {
            throw ShuntException.invalidArgument("idempotency_key='%s' was used for version %d, with other content"
                    .formatted(request.getHeader().getChangeRules().getIdempotencyKey(), version));
        }
        return respond(CatalogResponse.newBuilder().setVersion(version));
    }

    private Decision changeProposal(CatalogState state, Request request) {
        return switch (new ProposalEvaluator(state, table, limits, request, clock.wallTimeMillis()).evaluateRequest()) {
            case ProposalEvaluator.Pending(CatalogCommand command) ->
                command.getVersionsCount() > 0
                        ? publishVersion(state, request, command)
                        : append(state, request, command.toBuilder());
            case ProposalEvaluator.Finished(ProposalRecord proposal) ->
                respond(CatalogResponse.newBuilder()
                        .setVersion(proposal.getVersion())
                        .setProposal(Proposals.removeContent(proposal)));
        };
    }

    private Decision publishVersion(CatalogState state, Request request, CatalogCommand evaluated) {
        CatalogCommand.Builder command = evaluated.toBuilder();
        StoredVersion version = command.getVersions(0);
        if (request.getChangeOptions().getRecall() || command.getProposal().getRecall()) {
            RecallJobRecord job =
                    new RecallJobChanges(state, clock.wallTimeMillis()).createJobOfChange(version.getInfo());
            command.setTopology(RecallJobChanges.storeJob(
                    command.hasTopology() ? command.getTopology() : createNextEpoch(state), job));
        }
        List<StagedChange> staged = request.getStagedChanges();
        if (!staged.isEmpty() && staged.getLast().leadsTo(state, version)) {
            command.setStagedCommit(staged.getLast().describeCommit(version));
            if (!request.needsCompiledDelta()) {
                command.clearCompiledDelta();
            }
        } else if (staged.size() < MAX_STAGING_COUNT && StagedChange.needsStaging(state, evaluated)) {
            checkToken(state, request);
            return new Decision.Stage(StagedChange.create(state, evaluated));
        }
        return append(state, request, command);
    }

    private CatalogResponse.Builder previewChange(CatalogState state, Request request) {
        state.checkNotSkipped(getBaseVersion(state, request));
        RuleChanges.Evaluation evaluation = evaluateChange(state, request);
        StoredVersion version = evaluation.command().getVersions(0);
        limits.checkChange(state.history(), version);
        if (version.getDelta().size() > MAX_PREVIEW_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the preview has %d bytes, expected at most %d"
                            .formatted(version.getDelta().size(), MAX_PREVIEW_BYTES));
        }
        return CatalogResponse.newBuilder()
                .setPreview(ChangePreview.newBuilder()
                        .setBaseVersion(getBaseVersion(state, request))
                        .setRuleCount(version.getInfo().getRuleCount())
                        .addAllRefusals(evaluation.refusals()))
                .setPayload(version.getDelta());
    }

    private RuleChanges.Evaluation evaluateChange(CatalogState state, Request request) {
        return RuleChanges.evaluateChange(
                state, getBaseVersion(state, request), table, request, clock.wallTimeMillis());
    }

    /** A change follows the newest version. A preview uses the pinned one, which its caller can read. */
    private static long getBaseVersion(CatalogState state, Request request) {
        return request.getHeader().hasPreviewChange()
                ? Math.min(request.getPinnedVersion(), state.activeVersion())
                : state.headVersion();
    }

    private Decision changeTopology(CatalogState state, Request request) {
        long epoch = state.topology().getEpoch();
        if (state.recentChanges().containsRequest(request.getId())) {
            return respond(CatalogResponse.newBuilder().setEpoch(epoch));
        }
        if (Long.compareUnsigned(request.getBaseEpoch(), epoch) > 0) {
            throw ShuntException.invalidArgument(
                    "base_epoch=%d, expected at most %d".formatted(request.getBaseEpoch(), epoch));
        }
        List<String> subjects = TopologyChanges.listSubjects(request.getHeader());
        subjects.forEach(subject -> state.recentChanges().checkUnchangedSince(request.getBaseEpoch(), subject));
        checkPeersUnchanged(state, request.getHeader());
        if (request.getHeader().getFinalizeUpgrade() > Topology.getClusterVersion(state.topology())) {
            // The caller has not checked the release of a member that was added or replaced after its base epoch.
            state.topology()
                    .getMembersList()
                    .forEach(member -> state.recentChanges()
                            .checkUnchangedSince(
                                    request.getBaseEpoch(), TopologyChanges.formatMemberSubject(member.getId())));
        }
        ClusterState topology = PlannedChanges.deferChanges(
                state.topology(),
                TopologyChanges.apply(
                        state.topology(), TokenExpiry.addCreationTime(request.getHeader(), clock.wallTimeMillis())));
        if (request.getHeader().hasFinalizeUpgrade()) {
            upgradeSizes.checkFinalization(
                    state, table, Topology.getClusterVersion(topology), request.getChangeCache());
            if (!FeatureGate.V0_6.isOpen(state.topology())) {
                topology = PlacementChanges.markEarlierReductions(topology, state.audit());
            }
        }
        SecondOperator.checkOperatorCount(state.topology(), topology);
        topology = SecondOperator.removeRevokedRequests(state.topology(), topology);
        String guardedChange = SecondOperator.describeGuardedChange(state.topology(), topology);
        if (guardedChange != null) {
            ClusterState confirmed = SecondOperator.confirmRequest(
                    state.topology(), topology, guardedChange, request.getAuthor(), clock.wallTimeMillis());
            if (confirmed == null) {
                return append(
                        state,
                        request,
                        CatalogState.createCommand()
                                .setTopology(SecondOperator.addRequest(
                                        state.topology(),
                                        topology,
                                        guardedChange,
                                        request.getAuthor(),
                                        clock.wallTimeMillis())));
            }
            topology = confirmed;
        }
        if (request.getHeader().hasRevokeToken()) {
            topology = ProposalRepairs.recordRevocation(
                    state, topology, request.getHeader().getRevokeToken());
        }
        topology = RemovedCoordinators.recordRemoval(
                state.topology(), topology, request.getHeader(), clock.wallTimeMillis());
        topology = SettingChanges.recordRetentionIncrease(state.topology(), topology, clock.wallTimeMillis());
        topology = SettingChanges.recordEndOfApproval(state.topology(), topology, clock.wallTimeMillis());
        List<String> replicaIds = CatalogMessages.getReplicaIds(new Topology(topology));
        if (!replicaIds.equals(CatalogMessages.getReplicaIds(new Topology(state.topology())))) {
            topology = topology.toBuilder()
                    .setGeneration(createNextGeneration.apply(state, topology))
                    .build();
        }
        CatalogCommand.Builder command = CatalogState.createCommand();
        if (topology.getScorerNamesCount() < state.topology().getScorerNamesCount()) {
            ScorerUsage.checkRemoval(state, topology.getScorerNamesList());
        }
        if (request.getHeader().hasActivateScorers()) {
            topology = ScorerUsage.recordActivation(state, topology);
            // An earlier leader's version may precede the command in the log.
            command.setBaseHeadVersion(state.headVersion());
        }
        return append(
                state,
                request,
                command.setTopology(topology)
                        .setTopologyChange(TopologyChangeRecord.newBuilder()
                                .setRequestId(request.getId())
                                .setEpoch(topology.getEpoch())
                                .addAllSubjects(subjects)));
    }

    /** Each kind is idempotent, so it needs no record among the recent changes. */
    private Decision changeRecallJob(CatalogState state, Request request) {
        var changes = new RecallJobChanges(state, clock.wallTimeMillis());
        RecallJobChange change = request.getHeader().getChangeRecallJob();
        RecallJobRecord job = changes.applyChange(change, request.getAuthor());
        if (state.topology().getRecallJobsList().contains(job)) {
            return respond(CatalogResponse.newBuilder().setRecallJob(job));
        }
        CatalogCommand.Builder command =
                CatalogState.createCommand().setTopology(RecallJobChanges.storeJob(createNextEpoch(state), job));
        return append(state, request, command);
    }

    private static ClusterState createNextEpoch(CatalogState state) {
        return state.topology().toBuilder()
                .setEpoch(state.topology().getEpoch() + 1)
                .build();
    }

    /** A replacement's check for other copies may have counted a peer that has been replaced since. */
    private static void checkPeersUnchanged(CatalogState state, CatalogRequest request) {
        if (request.getCopiesCheckedEpoch() == 0) {
            return;
        }
        String nodeId = request.getReplaceMember().getId();
        try {
            state.topology().getGroupsList().stream()
                    .filter(group -> group.getReplicasList().contains(nodeId))
                    .flatMap(group -> group.getReplicasList().stream())
                    .map(TopologyChanges::formatMemberSubject)
                    .forEach(subject ->
                            state.recentChanges().checkUnchangedSince(request.getCopiesCheckedEpoch(), subject));
        } catch (ShuntException e) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "id='%s' was not replaced, because the check for other copies of its scans is outdated (%s); repeat the request"
                            .formatted(nodeId, e.getMessage()));
        }
    }

    private Decision restoreBackupPage(CatalogState state, Request request) {
        CatalogCommand.Builder command = Backups.createRestoreCommand(
                state,
                limits,
                request.getHeader().getRestoreBackupPage(),
                DeletionMasks.expandPage(CatalogCodec.parse(BackupPage.parser(), request.getPayload()), state, table),
                clock.wallTimeMillis());
        return command.getVersionsCount() > 0 || command.hasRestoredAudit() || command.hasRestoredProposals()
                ? append(state, request, command)
                : respond(CatalogResponse.newBuilder().setVersion(state.activeVersion()));
    }

    private CatalogResponse.Builder getRules(CatalogState state, GetRules request, long pinnedVersion) {
        checkHasVersion(state, pinnedVersion);
        long version = request.hasVersion() ? request.getVersion() : pinnedVersion;
        if (version < 1 || version > pinnedVersion) {
            throw ShuntException.invalidArgument("version=%d, expected 1 to %d".formatted(version, pinnedVersion));
        }
        state.checkNotSkipped(version);
        return CatalogResponse.newBuilder()
                .setVersion(version)
                .setContentHash(state.getContentHash(version))
                .setMatchingVersion(state.getMatchingVersion(version))
                .setPayload(table.getTable(state, version).encode(state).rules());
    }

    private static CatalogResponse.Builder getHistory(CatalogState state, GetHistory request, long pinnedVersion) {
        int limit = request.getLimit() == 0 ? DEFAULT_HISTORY_LIMIT : request.getLimit();
        if (limit < 0 || limit > MAX_HISTORY_LIMIT) {
            throw ShuntException.invalidArgument("limit=%d, expected 1 to %d".formatted(limit, MAX_HISTORY_LIMIT));
        }
        long before = request.getBeforeVersion();
        VersionList.Builder history = VersionList.newBuilder();
        long version = before > 0 ? Math.min(before - 1, pinnedVersion) : pinnedVersion;
        state.listVersions(0, version).reversed().stream()
                .filter(stored -> !state.isAmbiguous(stored.getInfo().getVersion()))
                .limit(limit)
                .forEach(stored -> history.addVersions(stored.getInfo().toBuilder()
                        .setMatchingVersion(
                                state.getMatchingVersion(stored.getInfo().getVersion()))));
        return CatalogResponse.newBuilder().setHistory(history);
    }

    private static CatalogResponse.Builder getTopology(CatalogState state) {
        ClusterState.Builder topology =
                state.topology().toBuilder().clearTokenCreations().clearRecallJobs();
        topology.getTokensBuilderList().forEach(TokenGrant.Builder::clearTokenHash);
        return CatalogResponse.newBuilder().setTopology(topology);
    }

    private CatalogResponse.Builder getBackupPage(CatalogState state, Request request) {
        checkHasVersion(state, request.getPinnedVersion());
        GetBackupPage selection = request.getHeader().getGetBackupPage();
        if (selection.getSectionCase() != GetBackupPage.SectionCase.SECTION_NOT_SET) {
            return CatalogResponse.newBuilder()
                    .setPayload(BackupSections.createPage(state, selection).toByteString());
        }
        long afterVersion = selection.getAfterVersion();
        BackupPage page = DeletionMasks.shrinkPage(
                Backups.createPage(state, afterVersion, request.getPinnedVersion()), state, table);
        return CatalogResponse.newBuilder()
                .setVersion(page.getVersionsList().getLast().getInfo().getVersion())
                .setPayload(page.toByteString());
    }

    private static void checkHasVersion(CatalogState state, long pinnedVersion) {
        if (pinnedVersion == 0 || state.activeVersion() == 0) {
            throw new ShuntException(ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet");
        }
    }

    /** The leader's own request has no token. */
    private void checkToken(CatalogState state, Request request) {
        RecallJobChange jobChange = request.getHeader().getChangeRecallJob();
        boolean isFromRunner = jobChange.hasClaim() || jobChange.hasCheckpoint() || jobChange.hasFailure();
        if (!isFromRunner && !request.getHeader().hasSettleProposal()) {
            Tokens.checkNotExpired(Tokens.requireGrant(new Topology(state.topology()), request.getTokenHash()), clock);
        }
    }

    private static Decision respond(CatalogResponse.Builder response) {
        return new Decision.Respond(response.build());
    }

    /** The base epoch voids the command if a revocation precedes it in the log. */
    private Decision append(CatalogState state, Request request, CatalogCommand.Builder command) {
        checkToken(state, request);
        if (command.hasTopology()) {
            command.setOrigin(AuditEvents.createOrigin(request.getAuthor(), clock.wallTimeMillis()));
        }
        return new Decision.Append(command.setBaseEpoch(state.topology().getEpoch())
                .setBaseState(state.getId())
                .build()
                .toByteString());
    }
}
