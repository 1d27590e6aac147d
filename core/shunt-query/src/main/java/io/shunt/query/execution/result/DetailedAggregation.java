package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.MatchDetail;
import io.shunt.api.RuleMatcher;
import io.shunt.api.ShuntException;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.MatchExplainer;
import io.shunt.rules.MatchingVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds match details to each page of a {@link RowAggregation}. It reads the page's rules from the catalog and tests their
 * items in the background, so joins and caches are the same with and without details. See
 * journal/decisions/match-details.md.
 */
public final class DetailedAggregation implements Aggregation {
    private final RowAggregation rows;
    private final DeltaService deltas;
    private final ExplainerCache cache;
    private final Snapshot snapshot;
    private final ByteString proposal;
    private final long deadlineNanos;

    /** One for each row of the page that {@link #rows} is listing. */
    private final List<ListedRow> listedRows = new ArrayList<>();

    private @Nullable List<ByteString> preparedPage;

    private record ListedRow(ByteString payload, RuleMatcher.Match match) {}

    public DetailedAggregation(RowAggregation rows, ExplainerCache cache, Snapshot snapshot, ClientRequest request) {
        this.rows = rows;
        this.deltas = rows.getDeltaService();
        this.snapshot = snapshot;
        this.proposal = request.message().getSweep().getRecall().getProposal();
        // The rules of a proposal belong to no version.
        this.cache = proposal.isEmpty() ? cache : new ExplainerCache();
        this.deadlineNanos = request.deadlineNanos();
        rows.setRowListener((payload, match) -> listedRows.add(new ListedRow(payload, match)));
    }

    @Override
    public boolean preparePage(ResultSender sender) {
        if (preparedPage != null) {
            return true;
        }
        if (!rows.preparePage(sender)) {
            return false;
        }
        listedRows.clear();
        List<ByteString> page = rows.takePage(sender.getSummary());
        Set<String> ruleIds = new LinkedHashSet<>();
        for (ListedRow row : listedRows) {
            ruleIds.addAll(row.match()
                    .ruleIds()
                    .subList(0, Math.min(row.match().ruleIds().size(), Limits.MAX_DETAILED_RULE_COUNT + 1)));
            if (ruleIds.size() > Limits.MAX_DETAILED_RULE_COUNT) {
                sender.fail(Failures.create(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the rows match over %d rules; select fewer rows, or omit match_details"
                                .formatted(Limits.MAX_DETAILED_RULE_COUNT)));
                return false;
            }
        }
        if (ruleIds.isEmpty()) {
            preparedPage = page;
            return true;
        }
        loadRules(ruleIds, new HashMap<>(), page, sender);
        return false;
    }

    /** Adds the explainers of {@code ruleIds} to {@code explainerByRuleId}, with one wait at a time, and then explains the page. */
    private void loadRules(
            Set<String> ruleIds,
            Map<String, MatchExplainer> explainerByRuleId,
            List<ByteString> page,
            ResultSender sender) {
        if (sender.isCancelled()) {
            return;
        }
        Runnable retry = () -> loadRules(ruleIds, explainerByRuleId, page, sender);
        Set<String> missingIds = new LinkedHashSet<>();
        for (String id : ruleIds) {
            CompletableFuture<Optional<MatchExplainer>> load = cache.findLoad(snapshot.contentHash(), id);
            if (explainerByRuleId.containsKey(id)) {
                continue;
            }
            if (load == null) {
                missingIds.add(id);
            } else if (load.isDone()) {
                explainerByRuleId.put(id, load.join().orElseThrow());
            } else {
                var _ = load.thenRun(retry);
                return;
            }
        }
        if (missingIds.isEmpty()) {
            explainPage(page, explainerByRuleId, sender);
            return;
        }
        CompletableFuture<Optional<MatchExplainer>> load = cache.startLoad(snapshot.contentHash(), missingIds);
        deltas.readRules(
                snapshot,
                missingIds,
                proposal,
                deadlineNanos - deltas.nanoTime(),
                delta -> compileRules(delta, missingIds),
                explainer -> {
                    missingIds.forEach(id -> explainerByRuleId.put(id, explainer));
                    cache.finishLoad(load, explainer);
                    retry.run();
                },
                failure -> {
                    cache.failLoad(load);
                    sender.fail(failure);
                });
    }

    /** A proposal ends the forms that it replaces at the snapshot's version. */
    private MatchExplainer compileRules(VersionDelta delta, Set<String> ruleIds) {
        return new MatchExplainer(
                delta.getFormsList().stream()
                        .filter(form -> form.getLastVersion() > snapshot.ruleVersion())
                        .map(RuleForm::getRule)
                        .map(CatalogCodec::decodeRule)
                        .filter(rule -> ruleIds.contains(rule.id()))
                        .toList(),
                MatchingVersion.fromNumber(snapshot.matchingVersion()));
    }

    private void explainPage(
            List<ByteString> page, Map<String, MatchExplainer> explainerByRuleId, ResultSender sender) {
        deltas.runInBackground(
                () -> addDetails(page, explainerByRuleId, StepCounter.abortWhen(sender::isCancelled)),
                detailedPage -> {
                    preparedPage = detailedPage;
                    sender.resume();
                },
                sender::fail);
    }

    private List<ByteString> addDetails(
            List<ByteString> page, Map<String, MatchExplainer> explainerByRuleId, StepCounter steps) {
        var parser = new ScanParser();
        List<ByteString> detailedPage = new ArrayList<>(page.size());
        long pageBytes = 0;
        for (int index = 0; index < page.size(); index++) {
            ListedRow row = listedRows.get(index);
            ScanFields scan = parser.locateFields(row.payload());
            List<MatchDetail> details = new ArrayList<>();
            row.match().ruleIds().stream()
                    .collect(Collectors.groupingBy(id -> requireNonNull(explainerByRuleId.get(id)), Collectors.toSet()))
                    .forEach((explainer, ids) -> details.addAll(explainer.explainMatch(scan, ids, steps)));
            details.sort(Comparator.comparing(MatchDetail::ruleId));
            detailedPage.add(RowVerdictCodec.addDetails(page.get(index), details));
            pageBytes += detailedPage.getLast().size();
            if (pageBytes > Limits.MAX_DETAIL_BYTES) {
                throw new ShuntException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the match details of row_count=%d have over %d bytes; narrow the rules, or omit match_details"
                                .formatted(index + 1, Limits.MAX_DETAIL_BYTES));
            }
        }
        return detailedPage;
    }

    @Override
    public List<ByteString> takePage(ResultSummary.Builder summary) {
        List<ByteString> page = requireNonNull(preparedPage);
        preparedPage = null;
        return page;
    }

    @Override
    public boolean isFinished() {
        return rows.isFinished();
    }

    @Override
    public int getJoinedRowCount() {
        return rows.getJoinedRowCount();
    }

    @Override
    public @Nullable Decisions findDecisions(long queryId, Decisions.QueryType queryType, Snapshot version) {
        return rows.findDecisions(queryId, queryType, version);
    }
}
