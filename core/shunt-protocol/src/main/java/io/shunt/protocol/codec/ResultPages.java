package io.shunt.protocol.codec;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.ResultSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Collects the pages and the summary of one request's result, which can arrive in any order and more than once. */
public final class ResultPages {
    private @Nullable ResultSummary summary;
    /** A request that is duplicated or rebased has several results. */
    private final Map<Long, SortedMap<Integer, Page>> pagesByResultId = new HashMap<>();

    private final IntFunction<ByteBuffer> allocator;

    private record Page(List<ByteString> rows, List<ByteString> flaggedScans, List<ByteString> failedRows) {}

    /** {@code allocator} provides the buffers of a large result. A coordinator's collector must not have to copy them. */
    public ResultPages(IntFunction<ByteBuffer> allocator) {
        this.allocator = allocator;
    }

    /** Returns the id of the request that a coordinator's message answers, or 0. */
    public static long getRequestId(ClientMessage message) {
        return switch (message.getKindCase()) {
            case RESPONSE -> message.getResponse().getRequestId();
            case RESULT_PAGE -> message.getResultPage().getRequestId();
            case STORE_OUTCOME -> message.getStoreOutcome().getRequestId();
            case PROGRESS -> message.getProgress().getRequestId();
            default -> 0;
        };
    }

    /** Ignores a message that is neither a page nor a result. */
    public void add(ClientMessage message) {
        if (message.hasResultPage()) {
            ResultPage page = message.getResultPage();
            pagesByResultId
                    .computeIfAbsent(page.getResultId(), _ -> new TreeMap<>())
                    .put(
                            page.getPageIndex(),
                            new Page(
                                    packRows(page.getRowsList()),
                                    packRows(page.getFlaggedScansList()),
                                    packRows(page.getFailedRowsList())));
        } else if (summary == null && message.getResponse().hasResult()) {
            summary = message.getResponse().getResult();
        }
    }

    private List<ByteString> packRows(List<ByteString> rows) {
        return rows.isEmpty() ? List.of() : new PackedRows(rows, allocator);
    }

    /** Returns null until the summary and all of its pages have arrived. */
    public @Nullable ResultSummary findCompleteSummary() {
        return summary != null && getLeadingPages(summary).size() == summary.getPageCount() ? summary : null;
    }

    /** Returns the encoded rows of a complete result, page by page. */
    public List<List<ByteString>> listPages() {
        return collectPages(Page::rows, ResultSummary::getRowsList);
    }

    /** Returns the size of the rows in one element of {@link #listPages}. */
    public static long sumRowBytes(List<ByteString> page) {
        return page instanceof PackedRows packed
                ? packed.getRowBytes()
                : page.stream().mapToLong(ByteString::size).sum();
    }

    /** Returns the scans of a complete part's flagged rows, page by page. */
    public List<List<ByteString>> listFlaggedScans() {
        return collectPages(Page::flaggedScans, ResultSummary::getFlaggedScansList);
    }

    /** Returns the encoded failed rows of a complete result, page by page. */
    public List<List<ByteString>> listFailedRows() {
        return collectPages(Page::failedRows, complete -> FailedRows.serialize(complete.getFailedRowsList()));
    }

    private List<List<ByteString>> collectPages(
            Function<Page, List<ByteString>> pageField, Function<ResultSummary, List<ByteString>> summaryField) {
        ResultSummary complete = requireNonNull(findCompleteSummary());
        List<List<ByteString>> pages = new ArrayList<>();
        getLeadingPages(complete).forEach(page -> pages.add(pageField.apply(page)));
        pages.add(summaryField.apply(complete));
        return pages;
    }

    private Collection<Page> getLeadingPages(ResultSummary result) {
        return pagesByResultId
                .getOrDefault(result.getResultId(), Collections.emptySortedMap())
                .values();
    }
}
