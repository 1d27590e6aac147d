package io.shunt.decisionlog.history;

import io.shunt.api.DecisionHistory;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.RecallJobCodec;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.RecallCheckpoint.PageRange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobsRequest;
import io.shunt.protocol.wire.RecallJobsResponse;
import io.shunt.protocol.wire.RecallPageId;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One request for the recall jobs, or for one job and a page of its result. Only the event loop calls it. */
record RecallJobLookup(
        Topology topology,
        GroupReader reader,
        long deadlineNanos,
        Consumer<RecallJobsResponse.Builder> onResponse,
        Consumer<Failure> onFailure) {
    /** The job's id, and the page's index among those of all its ranges. */
    private static final Pattern CURSOR = Pattern.compile("([0-9a-f]{16})-([1-9][0-9]{0,8})");

    /** Throws {@link ShuntException}, or runs one of the callbacks. The topology must have been pinned after the request. */
    void start(RecallJobsRequest request) {
        if (!request.hasJobId()) {
            onResponse.accept(RecallJobsResponse.newBuilder()
                    .addAllJobs(topology.getState().getRecallJobsList().stream()
                            .sorted(Comparator.comparingLong(RecallJobRecord::getCreatedAtMillis))
                            .toList()
                            .reversed()));
            return;
        }
        RecallJobRecord job = topology.findRecallJob(request.getJobId());
        if (job == null) {
            throw RecallJobCodec.createUnknownJobError(request.getJobId());
        }
        List<PageRange> ranges = job.getState() == RecallJobRecord.State.SUCCEEDED
                ? job.getCheckpoint().getPageRangesList()
                : List.of();
        int pageCount = ranges.stream().mapToInt(PageRange::getPageCount).sum();
        int pageIndex = parseCursor(request.getCursor(), job, pageCount);
        RecallJobsResponse.Builder response = RecallJobsResponse.newBuilder().addJobs(job);
        if (pageIndex + 1 < pageCount) {
            response.setNextCursor(RecallJobCodec.formatId(job.getId()) + "-" + (pageIndex + 1));
        }
        for (PageRange range : ranges) {
            if (pageIndex < range.getPageCount()) {
                readPage(range, pageIndex, response);
                return;
            }
            pageIndex -= range.getPageCount();
        }
        onResponse.accept(response);
    }

    private static int parseCursor(String cursor, RecallJobRecord job, int pageCount) {
        if (cursor.isEmpty()) {
            return 0;
        }
        Matcher parts = CURSOR.matcher(cursor);
        if (!parts.matches()
                || !parts.group(1).equals(RecallJobCodec.formatId(job.getId()))
                || Integer.parseInt(parts.group(2)) >= pageCount) {
            throw ShuntException.invalidArgument(
                    "cursor is invalid, expected one that a page of this job has returned");
        }
        return Integer.parseInt(parts.group(2));
    }

    private void readPage(PageRange range, int pageIndex, RecallJobsResponse.Builder response) {
        ReplicaGroup group = topology.findGroupById(range.getGroupId());
        if (group == null) {
            throw new ShuntException(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "a recovery of the catalog has lost group_id=%d, which had the job's rows"
                            .formatted(range.getGroupId()));
        }
        HistoryRequest.Builder request = HistoryRequest.newBuilder()
                .setRecallPage(
                        RecallPageId.newBuilder().setRangeId(range.getId()).setPageIndex(pageIndex));
        reader.read(
                group,
                request,
                deadlineNanos,
                result -> result.pages().stream()
                        .flatMap(page -> page.getRowsList().stream())
                        .findFirst()
                        .ifPresentOrElse(
                                row -> onResponse.accept(response.setBatch(row.getBatch())),
                                () -> onFailure.accept(
                                        result.isOverloaded()
                                                ? GroupReader.createOverloadFailure()
                                                : describeAbsence(group, result.pages()))));
    }

    private static Failure describeAbsence(ReplicaGroup group, List<HistoryPage> pages) {
        return pages.isEmpty()
                ? Failures.create(
                        ErrorCode.INPUT_UNAVAILABLE,
                        "cause=quorum: fewer than read_quorum=%d replicas of %s, which has the job's rows, answered"
                                .formatted(group.getReadQuorum(), HistoryGaps.formatName(group)))
                : Failures.create(
                        ErrorCode.OUTSIDE_RETENTION,
                        "the job's rows are gone: %s; start the job again"
                                .formatted(HistoryGaps.listGroupGaps(group, pages, 0).stream()
                                        .map(DecisionHistory.Gap::reason)
                                        .findFirst()
                                        .orElse("they have expired")));
    }
}
