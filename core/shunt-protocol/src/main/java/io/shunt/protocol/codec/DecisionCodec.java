package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import io.shunt.api.Decision;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleMatcher;
import io.shunt.api.RuleStatistics;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.protocol.wire.FeedRequest;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.RuleSample;
import io.shunt.protocol.wire.RuleSamples;
import io.shunt.protocol.wire.StatisticsQuery;
import io.shunt.protocol.wire.StatisticsResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts past decisions to and from their wire form. */
public final class DecisionCodec {
    /** A later time has no value in nanoseconds. */
    private static final long MAX_MINUTE = Long.MAX_VALUE / TimeUnit.MINUTES.toNanos(1);

    private static final int MIN_PARALLEL_BATCH_COUNT = 32;

    private static final class Records {
        final List<Decision> decisions = new ArrayList<>();
        final List<DecisionHistory.Gap> gaps = new ArrayList<>();

        void addBatch(ByteString batch) {
            decodeBatch(DecisionBatches.parse(batch), decisions, gaps);
        }

        void addAll(Records later) {
            decisions.addAll(later.decisions);
            gaps.addAll(later.gaps);
        }
    }

    private DecisionCodec() {}

    public static DecisionReport.Entry encode(Decision decision) {
        DecisionReport.Entry.Builder entry = DecisionReport.Entry.newBuilder()
                .setDecisionId(decision.decisionId())
                .setType(decision.type())
                .setAt(ScanCodec.encodeTime(decision.at()))
                .setQueryId(decision.queryId())
                .setRuleVersion(decision.ruleVersion())
                .setMatchingVersion(decision.matchingVersion())
                .setVerdict(decision.match().verdict().name())
                .addAllRuleIds(decision.match().ruleIds())
                .addAllScorerNames(decision.scores().keySet())
                .addAllScores(decision.scores().values())
                .setScan(ScanCodec.encode(decision.scan()));
        if (decision.scorerDigest() != null) {
            entry.setScorerDigest(decision.scorerDigest());
        }
        return entry.build();
    }

    public static DecisionGap encodeGap(@Nullable Instant from, @Nullable Instant to, String reason) {
        DecisionGap.Builder gap = DecisionGap.newBuilder().setReason(reason);
        if (from != null) {
            gap.setFrom(ScanCodec.encodeTime(from));
        }
        if (to != null) {
            gap.setTo(ScanCodec.encodeTime(to));
        }
        return gap.build();
    }

    /** Returns an unfinished report on a log of which nothing was searched. */
    public static DecisionReport.Builder createEmptyReport(String coordinator, String reason) {
        return DecisionReport.newBuilder().setCoordinator(coordinator).addGaps(encodeGap(null, null, reason));
    }

    /** Keeps the earliest copy of each record, and omits what precedes {@code from} unless that is null. */
    public static DecisionHistory mergeReports(List<DecisionReport> reports, @Nullable Instant from) {
        List<Decision> decisions = new ArrayList<>();
        List<DecisionHistory.Log> logs = new ArrayList<>();
        List<DecisionHistory.Gap> gaps = new ArrayList<>();
        Instant start = Objects.requireNonNullElse(from, Instant.MIN);
        for (DecisionReport report : reports) {
            String coordinator = report.getCoordinator();
            report.getEntriesList().stream()
                    .map(entry -> decode(coordinator, entry))
                    .filter(decision -> !decision.at().isBefore(start))
                    .forEach(decisions::add);
            if (report.hasFrom()) {
                logs.add(new DecisionHistory.Log(coordinator, ScanCodec.decodeTime(report.getFrom())));
            }
            report.getGapsList().forEach(gap -> gaps.add(decodeGap(coordinator, gap)));
            report.getBatchesList()
                    .forEach(batch -> decodeBatch(
                            DecisionBatches.selectFrom(DecisionBatches.parse(batch), start), decisions, gaps));
        }
        decisions.sort(Comparator.comparing(Decision::at));
        gaps.removeIf(gap -> gap.to() != null && gap.to().isBefore(start));
        Set<String> decisionIds = new HashSet<>();
        decisions.removeIf(decision -> !decisionIds.add(decision.decisionId()));
        return new DecisionHistory(
                List.copyOf(decisions),
                List.copyOf(logs),
                gaps.stream().distinct().toList());
    }

    public static ParcelHistory decodeParcel(List<DecisionReport> reports, @Nullable Instant from) {
        DecisionHistory history = mergeReports(reports, from);
        List<Scan> scans = reports.stream()
                .flatMap(report -> report.getScansList().stream())
                .distinct()
                .map(ScanCodec::decode)
                .sorted(Comparator.comparing(Scan::scannedAt))
                .toList();
        return new ParcelHistory(scans, history.decisions(), history.gaps());
    }

    public static FeedRequest encodeFeedRequest(DecisionFeedRequest request) {
        return FeedRequest.newBuilder()
                .setCursor(Objects.requireNonNullElse(request.cursor(), ""))
                .setConsumer(Objects.requireNonNullElse(request.consumer(), ""))
                .setWaitMillis((int) request.maxWait().toMillis())
                .setFilter(FeedFilter.newBuilder()
                        .addAllVerdicts(request.verdicts().stream()
                                .sorted()
                                .map(Verdict::name)
                                .toList())
                        .setPartitionIndex(request.partitionIndex())
                        .setPartitionCount(request.partitionCount()))
                .build();
    }

    public static DecisionPage decodePage(FeedResponse response) {
        // A consumer needs this page's cursor for its next request, so the time of the decoding limits its rate.
        Records records = (response.getBatchesCount() < MIN_PARALLEL_BATCH_COUNT
                        ? response.getBatchesList().stream()
                        : response.getBatchesList().parallelStream())
                .collect(Records::new, Records::addBatch, Records::addAll);
        return new DecisionPage(
                List.copyOf(records.decisions),
                List.copyOf(records.gaps),
                response.getCursor(),
                Instant.EPOCH.plusNanos(response.getPositionNanos()),
                response.getIsCaughtUp());
    }

    /** Widens the span to whole minutes. A null bound is open. */
    public static StatisticsQuery encodeStatisticsQuery(@Nullable Instant from, @Nullable Instant to) {
        if (from != null && to != null && from.isAfter(to)) {
            throw ShuntException.invalidArgument("from=%s is after to=%s".formatted(from, to));
        }
        long fromMinute = from == null ? 0 : Math.floorDiv(from.getEpochSecond(), 60);
        long toMinute = to == null ? MAX_MINUTE : Math.ceilDiv(to.getEpochSecond() + Math.min(1, to.getNano()), 60);
        return StatisticsQuery.newBuilder()
                .setFromMinute(Math.clamp(fromMinute, 0, MAX_MINUTE))
                .setToMinute(Math.clamp(toMinute, 0, MAX_MINUTE))
                .build();
    }

    public static ByteString encodeSamples(List<RuleSample> samples) {
        return RuleSamples.newBuilder().addAllRules(samples).build().toByteString();
    }

    public static List<RuleSample> decodeSamples(ByteString samples) {
        return CatalogCodec.parse(RuleSamples.parser(), samples).getRulesList();
    }

    public static RuleStatistics decodeStatistics(StatisticsResponse response) {
        Map<String, Long> ruleCounts = new TreeMap<>();
        Map<String, Long> shadowRuleCounts = new TreeMap<>();
        decodeSamples(response.getRuleCounts())
                .forEach(rule -> (rule.getIsShadow() ? shadowRuleCounts : ruleCounts)
                        .put(rule.getRuleId(), rule.getScanCount()));
        List<DecisionHistory.Gap> gaps = new ArrayList<>();
        response.getGapBatchesList()
                .forEach(batch -> decodeBatch(DecisionBatches.parse(batch), new ArrayList<>(), gaps));
        return new RuleStatistics(
                Collections.unmodifiableMap(ruleCounts),
                Collections.unmodifiableMap(shadowRuleCounts),
                response.getIsEstimated(),
                List.copyOf(gaps));
    }

    private static DecisionHistory.Gap decodeGap(String source, DecisionGap gap) {
        return new DecisionHistory.Gap(
                source,
                gap.hasFrom() ? ScanCodec.decodeTime(gap.getFrom()) : null,
                gap.hasTo() ? ScanCodec.decodeTime(gap.getTo()) : null,
                gap.getReason());
    }

    private static void decodeBatch(DecisionBatch batch, List<Decision> decisions, List<DecisionHistory.Gap> gaps) {
        batch.getGapsList().forEach(gap -> gaps.add(decodeGap(batch.getCoordinator(), gap)));
        new DecisionIterator(List.of(batch).iterator()).forEachRemaining(decisions::add);
    }

    /** Returns the page without its decisions. */
    public static DecisionPage decodePageFields(FeedResponse response) {
        return decodePage(response.toBuilder()
                .clearBatches()
                .addAllBatches(response.getBatchesList().stream()
                        .map(DecisionBatches::selectGaps)
                        .filter(batch -> !batch.isEmpty())
                        .toList())
                .build());
    }

    /** Decodes the decisions of a page one at a time, and keeps only one batch parsed. */
    public static Iterator<Decision> iterateDecisions(FeedResponse response) {
        return new DecisionIterator(
                response.getBatchesList().stream().map(DecisionBatches::parse).iterator());
    }

    private static Decision decode(String coordinator, DecisionReport.Entry entry) {
        Map<String, Integer> scores = new LinkedHashMap<>();
        for (int index = 0; index < entry.getScoresCount(); index++) {
            scores.put(entry.getScorerNames(index), entry.getScores(index));
        }
        return new Decision(
                entry.getDecisionId(),
                coordinator,
                entry.getType(),
                ScanCodec.decodeTime(entry.getAt()),
                entry.getQueryId(),
                entry.getRuleVersion(),
                entry.getMatchingVersion(),
                new RuleMatcher.Match(Verdict.valueOf(entry.getVerdict()), entry.getRuleIdsList()),
                scores,
                entry.hasScorerDigest() ? entry.getScorerDigest() : null,
                ScanCodec.decode(entry.getScan()));
    }
}
