package io.shunt.protocol.codec;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.DecisionReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the findings of decision log searches to and from their wire form. */
public final class DecisionCodec {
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

    public static DecisionReport.Gap encodeGap(@Nullable Instant from, @Nullable Instant to, String reason) {
        DecisionReport.Gap.Builder gap = DecisionReport.Gap.newBuilder().setReason(reason);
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

    public static DecisionHistory mergeReports(List<DecisionReport> reports) {
        List<Decision> decisions = new ArrayList<>();
        List<DecisionHistory.Log> logs = new ArrayList<>();
        List<DecisionHistory.Gap> gaps = new ArrayList<>();
        for (DecisionReport report : reports) {
            String coordinator = report.getCoordinator();
            report.getEntriesList().forEach(entry -> decisions.add(decode(coordinator, entry)));
            if (report.hasFrom()) {
                logs.add(new DecisionHistory.Log(coordinator, ScanCodec.decodeTime(report.getFrom())));
            }
            for (DecisionReport.Gap gap : report.getGapsList()) {
                gaps.add(new DecisionHistory.Gap(
                        coordinator,
                        gap.hasFrom() ? ScanCodec.decodeTime(gap.getFrom()) : null,
                        gap.hasTo() ? ScanCodec.decodeTime(gap.getTo()) : null,
                        gap.getReason()));
            }
        }
        decisions.sort(Comparator.comparing(Decision::at));
        return new DecisionHistory(List.copyOf(decisions), List.copyOf(logs), List.copyOf(gaps));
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
