package io.shunt.catalog.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.GenerationSwitch;
import io.shunt.catalog.GenerationSwitch.LogContent;
import io.shunt.catalog.Generations;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.pin.Positions;
import io.shunt.catalog.proposal.ProposalRepairs;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a generation from this replica's log alone. An attempt surveys the witnesses, obtains the generation from most of them,
 * which then refuse earlier ones, stores its seed on most of them, and only then starts its log. The operator requests it, or the
 * leader of an empty catalog, which cannot tell its first start from the loss of every disk. See models/generation.pml and journal/decisions/catalog-generations.md.
 */
public final class CatalogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRecovery.class);

    /** Once the answers suffice, silent witnesses get this long after the last answer. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final GenerationSwitch generations;
    private final FirstTopology firstTopology;
    private Topology clusterFile = Positions.EMPTY.topology();
    private @Nullable Attempt attempt;

    private enum Phase {
        /** Reads the witnesses' records. A refusal in this phase has changed nothing. */
        SURVEYING,
        /** Obtains the generation, with each witness's final record of the earlier ones. */
        PROMISING,
        /** Stores the seed on the witnesses, so that a later recovery keeps its versions and tokens. */
        RECORDING,
        /** Reads the log, or writes the first state. */
        WAITING_FOR_DISK
    }

    public CatalogRecovery(
            NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine, GenerationSwitch generations) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.generations = generations;
        firstTopology = new FirstTopology(context, log);
    }

    public void setClusterFile(Topology topology) {
        clusterFile = topology;
    }

    /** Runs one attempt for the operator. */
    public void recoverCatalog(RecoveryRequest request, Consumer<RecoveryResult> onResult) {
        if (log.getHealth() == ReplicatedLog.Health.UNOPENED) {
            onResult.accept(createRefusal(ErrorCode.CATALOG_UNAVAILABLE, requireNonNull(log.getUnreadyReason())));
            return;
        }
        generations.readLog(content -> {
            if (generations.isSwitching()
                    || (attempt != null && (attempt.request != null || attempt.phase != Phase.SURVEYING))) {
                onResult.accept(
                        createRefusal(ErrorCode.VERSION_CONFLICT, "this replica is already starting a generation"));
                return;
            }
            if (attempt != null) {
                attempt.endAttempt();
            }
            attempt = new Attempt(content, request, onResult);
        });
    }

    /** Called after each change of the state or of the leader. */
    public void initializeEmptyCatalog() {
        CatalogState state = stateMachine.getState();
        boolean leadsEmptyCatalog = state.topology().getEpoch() == 0
                && log.getUnreadyReason() == null
                && !generations.isSwitching()
                && context.nodeId().equals(log.getLeaderId())
                && stateMachine.getCatalogId() == 0;
        if (attempt == null && leadsEmptyCatalog) {
            attempt = new Attempt(new LogContent(state, state.applyToCopy(List.of())), null, _ -> {});
        } else if (attempt != null
                && attempt.request == null
                && attempt.phase == Phase.SURVEYING
                && !leadsEmptyCatalog) {
            attempt.endAttempt();
        }
    }

    /** Says why a catalog without a topology does not serve. */
    public String describeProgress() {
        if (attempt == null || attempt.phase != Phase.SURVEYING) {
            return "the catalog is initializing";
        }
        List<String> unlistedIds =
                attempt.listUnlistedReplicas().stream().map(Member::getId).toList();
        if (!unlistedIds.isEmpty()) {
            return "this disk is empty, and the catalog has the replicas %s, which the cluster file lacks; start them, or restart this node with a cluster file that lists them (without them: shunt catalog recover --force)"
                    .formatted(unlistedIds);
        }
        return "the catalog is empty, and needs an answer from every other node, or the records of most; %s; start them, or run: shunt catalog recover --force"
                .formatted(attempt.describeSilentNodes());
    }

    public void onMessage(String nodeId, WitnessMessage message) {
        if (attempt != null) {
            attempt.survey.onMessage(nodeId, message);
        }
    }

    public static RecoveryResult createRefusal(ErrorCode code, String message) {
        return RecoveryResult.newBuilder()
                .setFailure(Failures.create(code, message))
                .build();
    }

    private final class Attempt {
        private final LogContent content;

        /** Null for the attempt of an empty catalog, which waits where the operator's is refused. */
        private final @Nullable RecoveryRequest request;

        private final @Nullable TokenGrant newToken;
        private final Consumer<RecoveryResult> onResult;
        private final Set<String> unrelatedIds = new TreeSet<>();
        private WitnessSurvey survey;
        private final long logGenerationNumber = generations.getGeneration().getNumber();
        private Phase phase = Phase.SURVEYING;
        private CatalogGeneration generation = CatalogGeneration.getDefaultInstance();
        private @Nullable CatalogState seed;

        Attempt(LogContent content, @Nullable RecoveryRequest request, Consumer<RecoveryResult> onResult) {
            this.content = content;
            this.request = request;
            this.onResult = onResult;
            newToken = request != null && request.hasNewToken() ? request.getNewToken() : null;
            survey = new WitnessSurvey(
                    context, clusterFile, content.applied().topology(), unrelatedIds, this::advancePhase);
        }

        private void advancePhase() {
            if (phase == Phase.WAITING_FOR_DISK || generations.isSwitching()) {
                return;
            }
            if (isOvertaken()) {
                finishAttempt(createRefusal(
                        seed == null ? ErrorCode.VERSION_CONFLICT : ErrorCode.OUTCOME_UNKNOWN,
                        "another replica has started a generation meanwhile"));
                return;
            }
            boolean hasAllAnswers = survey.listSilentIds().isEmpty();
            boolean hasTimedOut = survey.getSilenceNanos() >= STRAGGLER_TIMEOUT_NANOS;
            if (phase == Phase.SURVEYING
                    && unrelatedIds.addAll(
                            survey.getRecordedClusters().listUnrelatedIds(hasAllAnswers || hasTimedOut))) {
                LOG.warn("the recovery ignores {}, which have the record of another catalog", unrelatedIds);
                survey.cancel();
                survey = new WitnessSurvey(
                        context, clusterFile, content.applied().topology(), unrelatedIds, this::advancePhase);
                return;
            }
            if (phase == Phase.RECORDING) {
                if (survey.hasMajority(requireNonNull(seed).topology())
                        && (newToken != null || survey.hasMajorityOfRecords())) {
                    startGeneration(seed);
                } else if (hasTimedOut) {
                    finishAttempt(
                            createRefusal(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "most nodes outside the catalog have not recorded the recovery; start them, and repeat it"));
                }
            } else if (phase == Phase.PROMISING) {
                // A node may have acted on a topology that only it has recorded.
                if (hasTimedOut || (survey.haveAllAnsweringNodesGranted() && findMissingQuorum(content) == null)) {
                    phase = Phase.WAITING_FOR_DISK;
                    // The earlier generation may have committed more until the promises.
                    generations.readLog(this::recordSeed);
                }
            } else if (request == null
                    && hasAllAnswers
                    && survey.getSummary().getTopology().getEpoch() == 0
                    && survey.getSummary().getGeneration().getNumber() == 0) {
                phase = Phase.WAITING_FOR_DISK;
                firstTopology.commitTopology(
                        clusterFile.getState(), survey.getSummary().getHasUnrecordedHistory(), this::endAttempt);
            } else if (request == null && !listUnlistedReplicas().isEmpty()) {
                listUnlistedReplicas().forEach(generations::probeReplica);
            } else if (hasAllAnswers || hasTimedOut) {
                RecoveryResult refusal = findRefusal(content);
                if (refusal == null) {
                    requestPromises();
                } else if (request != null) {
                    finishAttempt(refusal);
                }
            }
        }

        /**
         * Returns the recorded replicas that the cluster file lacks. The election of an empty log has proved only that those of
         * the file are empty, so the others may be a running catalog.
         */
        private List<Member> listUnlistedReplicas() {
            List<String> listedIds = CatalogMessages.getReplicaIds(clusterFile);
            return survey.getSummary().getTopology().getMembersList().stream()
                    .filter(member -> member.getRole() == NodeRole.CATALOG && !listedIds.contains(member.getId()))
                    .toList();
        }

        /** Promises also exclude a lower generation that has started since, so the attempt must continue past it. */
        private boolean isOvertaken() {
            long number = generations.getGeneration().getNumber();
            return phase == Phase.SURVEYING ? number != logGenerationNumber : number >= generation.getNumber();
        }

        /** The witnesses of a forced recovery may have forgotten a generation. */
        private void requestPromises() {
            long highestNumber = Math.max(
                    logGenerationNumber, survey.getSummary().getGeneration().getNumber());
            generation = Generations.createRecoverySuccessor(
                    survey.hasMajorityOfRecords()
                            ? highestNumber
                            : Lineages.skipLostNumbers(
                                    highestNumber,
                                    survey.getMaxWallTimeMillis(),
                                    context.loop().random()),
                    context.loop().random().nextLong());
            phase = Phase.PROMISING;
            survey.requestPromises(generation);
        }

        private void recordSeed(LogContent latestContent) {
            // The log of a generation that has started meanwhile may still be empty.
            LogContent finalContent = latestContent.stored().topology().getEpoch() == 0 ? content : latestContent;
            survey.addLog(finalContent);
            RecoveryResult refusal = findRefusal(finalContent);
            if (isOvertaken() || generations.isSwitching()) {
                phase = Phase.PROMISING;
            } else if (refusal != null) {
                finishAttempt(refusal);
            } else {
                seed = new RecoveredState(finalContent, survey, clusterFile.getState())
                        .createSeed(generation, newToken, context.loop().random());
                phase = Phase.RECORDING;
                survey.storeSeed(WitnessRecord.newBuilder()
                        .setTopology(seed.topology())
                        .setHead(seed.getHistoryHead())
                        .build());
            }
        }

        private void startGeneration(CatalogState recordedSeed) {
            LOG.warn(
                    "recovered the catalog up to version={}; the witnesses have seen version={}",
                    recordedSeed.getPublishedVersion(),
                    survey.getSummary().getHighestVersion());
            phase = Phase.WAITING_FOR_DISK;
            survey.cancel();
            RecoveryResult result = RecoveryResult.newBuilder()
                    .setGenerationNumber(generation.getNumber())
                    .setVersion(recordedSeed.getPublishedVersion())
                    .build();
            // A coordinator accepts the earlier tokens until its lease ends.
            long delayNanos = newToken == null ? 0 : TokenLease.EXPIRY_WAIT_NANOS;
            generations.startGeneration(
                    recordedSeed, () -> context.loop().schedule(delayNanos, () -> finishAttempt(result)));
        }

        private @Nullable RecoveryResult findRefusal(LogContent logContent) {
            if (request == null && !listUnlistedReplicas().isEmpty()) {
                return createRefusal(ErrorCode.VERSION_CONFLICT, "a replica was added during the recovery");
            }
            String clusterConflict = survey.getRecordedClusters().describeConflict();
            if (clusterConflict != null) {
                return createRefusal(ErrorCode.VERSION_CONFLICT, clusterConflict);
            }
            RecoveryResult missingQuorum = findMissingQuorum(logContent);
            // An empty catalog refuses queries until the operator restores or imports rules.
            if (missingQuorum != null || newToken != null || request == null) {
                return missingQuorum;
            }
            if (new RecoveredState(logContent, survey, clusterFile.getState()).hasRecordedVersions()) {
                long lostId = ProposalRepairs.findLostApproval(
                        logContent.stored(), survey.getSummary().getTopology());
                return lostId == 0
                        ? null
                        : createRefusal(
                                ErrorCode.CONFIRMATION_REQUIRED,
                                "this replica's log lacks the approval of proposal_id=%d, which the witnesses have recorded; recover on another replica, or accept the loss with --force"
                                        .formatted(lostId));
            }
            return createRefusal(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "this replica's log ends at version=%d, and lacks the history up to version=%d that the witnesses have recorded; recover on another replica, or accept the loss with --force"
                            .formatted(logContent.stored().headVersion(), survey.getHighestRecordedVersion()));
        }

        private @Nullable RecoveryResult findMissingQuorum(LogContent logContent) {
            if (!survey.hasMajority(new RecoveredState(logContent, survey, clusterFile.getState())
                    .selectTopology(newToken != null)
                    .build())) {
                return createRefusal(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        "a recovery needs most nodes outside the catalog; %s; start them, on empty disks if necessary"
                                .formatted(describeSilentNodes()));
            }
            if (newToken == null && survey.hasDivergentTopology()) {
                return createRefusal(
                        ErrorCode.CONFIRMATION_REQUIRED,
                        "the nodes have recorded two histories of members and tokens; accept the loss of one with --force");
            }
            if (newToken == null && !survey.hasMajorityOfRecords()) {
                return createRefusal(
                        ErrorCode.CONFIRMATION_REQUIRED,
                        "too few nodes outside the catalog have a record of it; %s; start those that have their disks, or accept a possible loss with --force"
                                .formatted(describeSilentNodes()));
            }
            return null;
        }

        private String describeSilentNodes() {
            List<String> silentIds = survey.listSilentIds();
            return silentIds.isEmpty()
                    ? "all have answered"
                    : "%d have not answered, such as %s"
                            .formatted(
                                    silentIds.size(),
                                    silentIds.stream().limit(5).toList());
        }

        private void finishAttempt(RecoveryResult result) {
            endAttempt();
            onResult.accept(result);
        }

        private void endAttempt() {
            survey.cancel();
            attempt = null;
            context.loop().schedule(RETRY_DELAY_NANOS, CatalogRecovery.this::initializeEmptyCatalog);
        }
    }
}
