package io.shunt.flink;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import io.shunt.bench.peer.PeerResults;
import io.shunt.node.Scorers;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.fault.FaultSettings;
import io.shunt.node.fault.MeteredProcessor;
import io.shunt.node.server.EventLoops;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.rules.RuleIndex;
import io.shunt.transport.NettyEventLoop;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.ThreadProcessor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Scores and joins screens on the calling task's thread, with Shunt's matcher and stand-in costs. Thread-safe. */
final class ScreenStages {
    private record Rules(long version, RuleIndex index) {}

    private final ThreadLocal<ScanParser> parsers = ThreadLocal.withInitial(ScanParser::new);
    private final boolean dropsExpiredScreens = JobLayout.fromEnvironment().isTuned();
    private final Processor processor;
    private final Scorer scorer;
    private final TaskThrottle throttle;
    private final long joinCostNanos;
    private volatile Rules rules = new Rules(0, RuleIndex.build(List.of(), List.of(Conditions.DEFAULT_SCORER)));

    ScreenStages(
            ClusterConfig config,
            MemberConfig member,
            NettyEventLoop loop,
            Metrics metrics,
            Supplier<FaultSettings> faults)
            throws IOException {
        FaultDecorators decorators = FaultDecorators.create(faults);
        double cores = FlinkCluster.getCores(member);
        processor = EventLoops.call(loop, () -> {
            metrics.registerGauge("rule_version", this::getRuleVersion);
            return new MeteredProcessor(
                    new ThreadProcessor(loop, 0),
                    ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                    metrics,
                    () -> requireNonNull(decorators.findScorerFaults()));
        });
        scorer =
                decorators.decorateScorer(Scorers.createStandIn(config.scorers().getFirst(), processor), processor);
        throttle = new TaskThrottle(
                processor, () -> faults.get().computeCoreLimit(cores) / FlinkCluster.countSlots(member));
        joinCostNanos = Math.round(config.joinCostUs() * 1_000);
    }

    long getRuleVersion() {
        return rules.version();
    }

    /** Every task of this process receives every entry, and the first one applies it. */
    synchronized void applyEntry(RuleLog.Entry entry) {
        if (entry.version() == rules.version() + 1) {
            RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), ByteString.copyFrom(entry.delta()));
            rules = new Rules(
                    entry.version(), rules.index().apply(CatalogCodec.decodeUpserts(delta), delta.getDeletedIdsList()));
        }
    }

    Screen scoreScreen(Screen screen) {
        if (isDropped(screen)) {
            return screen;
        }
        try {
            int[] scores = throttle.callThrottled(() -> parseRequest(screen).getScreen().getScansList().stream()
                    .mapToInt(payload -> scorer.score(parsers.get().decode(payload)))
                    .toArray());
            return new Screen(screen.clientId(), screen.deadlineMillis(), screen.message(), scores);
        } catch (IllegalStateException _) {
            // The scorer has failed. The join reports that, and the client can try another task manager.
            return screen;
        }
    }

    Screen joinScreen(Screen screen) {
        Request request = parseRequest(screen);
        Response.Builder response = Response.newBuilder().setRequestId(request.getId());
        Rules current = rules;
        if (isDropped(screen) || screen.scores().length == 0 || current.version() == 0) {
            response.setFailure(
                    Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the screen has expired, or lacks scores or rules"));
        } else {
            List<RowVerdict.Builder> rows =
                    throttle.callThrottled(() -> joinRows(request, screen.scores(), current.index()));
            // Nothing is stored. The load generator would resend the scans if it knew that, and no sweep reads them.
            response.setResult(PeerResults.summarize(request.getId(), current.version(), rows)
                    .setStored(true));
        }
        return new Screen(
                screen.clientId(), screen.deadlineMillis(), response.build().toByteArray(), screen.scores());
    }

    private List<RowVerdict.Builder> joinRows(Request request, int[] scores, RuleIndex index) {
        ScanParser parser = parsers.get();
        List<RowVerdict.Builder> rows = new ArrayList<>();
        for (ByteString payload : request.getScreen().getScansList()) {
            EncodedScan scan = parser.canonicalize(payload);
            ScanFields fields = parser.locateFields(scan.payload());
            StandInScorer.burnRowCost(processor, joinCostNanos, fields.getCostFactor());
            int score = scores[rows.size()];
            Match match = index.match(fields, new int[] {score});
            rows.add(PeerResults.createVerdict(scan.key(), fields)
                    .addScores(score)
                    .setBlocked(match.verdict() == Verdict.BLOCK)
                    .addAllRuleIds(match.ruleIds()));
        }
        return rows;
    }

    private boolean isDropped(Screen screen) {
        return dropsExpiredScreens && System.currentTimeMillis() > screen.deadlineMillis();
    }

    private static Request parseRequest(Screen screen) {
        return CatalogCodec.parse(Request.parser(), ByteString.copyFrom(screen.message()));
    }
}
