package io.shunt.worker;

import static io.shunt.worker.FilteredScanSource.MAX_BACKGROUND_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.protocol.wire.Task;
import io.shunt.rules.ScanFilter;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class FilteredScanSourceTest {
    private static final Task PARTY_READ = Task.newBuilder()
            .setWhere(ConditionsRecord.newBuilder().addParty("OOO Velmatek"))
            .build();

    private static final String COSTLY_TEXT = "Ã¶&amp;├╢ bra? Р°, ".repeat(100);

    private final Queue<Executable> backgroundWork = new ArrayDeque<>();
    private final Queue<Executable> costlyWork = new ArrayDeque<>();
    private final List<ScanPage> pages = new ArrayList<>();
    private int startedReadCount;
    private ScanPage storedPage = createPage("Dover Ltd", "Velmatek OOO", "");

    private final FilteredScanSource source = new FilteredScanSource(
            (_, onPage) -> {
                startedReadCount++;
                onPage.accept(storedPage);
            },
            createExecutor(backgroundWork),
            createExecutor(costlyWork),
            new SplittableRandom(1));

    @Test
    void returnsTheSameCursorAndNoRowsForAnUnknownWhereId() {
        ByteString cursor = ByteString.copyFromUtf8("cursor");
        Task request = Task.newBuilder()
                .setWhereId(5)
                .setRange(ScanRange.newBuilder().setCursor(cursor))
                .build();

        source.read(request, () -> false, (page, _) -> pages.add(page));

        assertThat(pages)
                .containsExactly(ScanPage.newBuilder()
                        .setStatus(ScanPage.Status.PARTIAL)
                        .setNextCursor(cursor)
                        .build());
    }

    @Test
    void filtersOnTheEventLoopWithoutTextConditions() {
        Task request = Task.newBuilder()
                .setWhere(ConditionsRecord.newBuilder().addMissing("shipper"))
                .build();

        source.read(request, () -> false, (page, _) -> pages.add(page));

        assertThat(pages).containsExactly(createPage(""));
    }

    @Test
    void filtersTextInTheBackgroundWithBoundedPagesAndSkipsCancelledReads() throws Throwable {
        var isCancelled = new AtomicBoolean();
        for (int index = 0; index < 20; index++) {
            source.read(PARTY_READ, index < 10 ? () -> false : isCancelled::get, (page, _) -> pages.add(page));
        }
        assertThat(pages).isEmpty();
        assertThat(startedReadCount).isEqualTo(MAX_BACKGROUND_READ_COUNT);

        isCancelled.set(true);
        runBackgroundWork();

        assertThat(pages).hasSize(10).containsOnly(createPage("Velmatek OOO"));
        assertThat(startedReadCount).isEqualTo(10);
    }

    @Test
    void filtersAPageWithCostlyCodesInTheBackground() throws Throwable {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .hsCode("Ã¶&amp;├╢ 9306, ".repeat(120))
                .build();
        ScanPage page = ScanPage.newBuilder()
                .setStatus(ScanPage.Status.COMPLETE)
                .addRows(KeyedScan.newBuilder().setPayload(ScanCodec.encode(scan)))
                .build();
        storedPage = page;
        Task request = Task.newBuilder()
                .setWhere(ConditionsRecord.newBuilder().addHsPrefix("9306"))
                .build();

        source.read(request, () -> false, (filtered, _) -> pages.add(filtered));

        assertThat(pages).isEmpty();
        runAllWork();
        assertThat(pages).containsExactly(page);
    }

    @Test
    void filtersOtherPagesWhileReadsWaitForACostlyRow() throws Throwable {
        storedPage = createPage("Dover Ltd", COSTLY_TEXT + "Velmatek OOO", COSTLY_TEXT, "Velmatek OOO");
        for (int index = 0; index < 10; index++) {
            readPage(PARTY_READ);
        }
        runBackgroundWork();
        assertThat(pages).isEmpty();

        ScanPage costlyPage = storedPage;
        storedPage = createPage("Dover Ltd", "Velmatek OOO");
        readPage(PARTY_READ);
        runBackgroundWork();
        assertThat(pages).containsExactly(createPage("Velmatek OOO"));

        pages.clear();
        storedPage = costlyPage;
        runAllWork();
        assertThat(pages).hasSize(10).containsOnly(createPage(COSTLY_TEXT + "Velmatek OOO", "Velmatek OOO"));
    }

    @Test
    void cachesTheCurrentRowOfACancelledReadAndSkipsItsOtherRows() throws Throwable {
        storedPage = createPage(COSTLY_TEXT + "Velmatek OOO", COSTLY_TEXT);
        for (int rowIndex = 0; rowIndex < storedPage.getRowsCount(); rowIndex++) {
            runCancelledRead();
            assertThat(costlyWork).isEmpty();
        }
        pages.clear();

        readPage(PARTY_READ);
        runBackgroundWork();

        assertThat(pages).containsExactly(createPage(COSTLY_TEXT + "Velmatek OOO"));
    }

    @Test
    void abortsTheCurrentRowOfACancelledRead() throws Throwable {
        storedPage = createPage(COSTLY_TEXT);

        runCancelledRead();

        assertThat(pages).as("pages of a cancelled read").isEmpty();
    }

    @Test
    void abortsACancelledTestAndLetsEachRepetitionLingerLonger() {
        var results = new CostlyFilterResults();
        ScanFilter filter = ScanFilter.compile(
                Conditions.builder().party("Velmatek").match(NameMatch.FUZZY).build());
        ByteString payload = createPage("a b Ã¶ ã¶ ├╢ Р° ÃƒÂ¶ ² ラ-㌖ﷺ&amp;%C3=\n?, Dr ".repeat(47) + " Velmatek")
                .getRows(0)
                .getPayload();

        long abortCount = Stream.generate(
                        () -> results.testRow(filter, ByteString.EMPTY, payload, new ScanParser(), () -> true))
                .limit(10)
                .takeWhile(Objects::isNull)
                .count();

        assertThat(abortCount).isBetween(1L, 9L);
        assertThat(results.findResult(ByteString.EMPTY, payload)).isTrue();
    }

    @Test
    void returnsTheRowsOfAnUncachedFilterForGeneratedReads() throws Throwable {
        var random = new SplittableRandom(1);
        List<String> names = List.of("Velmatek", "Dover", "Quorvane");
        for (int readIndex = 0; readIndex < 40; readIndex++) {
            storedPage = createPage(Stream.generate(
                            () -> (random.nextBoolean() ? COSTLY_TEXT : "") + names.get(random.nextInt(names.size())))
                    .limit(random.nextInt(4))
                    .toArray(String[]::new));
            ConditionsRecord where = ConditionsRecord.newBuilder()
                    .addParty(names.get(random.nextInt(names.size())))
                    .build();
            pages.clear();

            readPage(Task.newBuilder().setWhere(where).build());
            runAllWork();

            assertThat(pages).containsExactly(new PageFilter().filterPage(storedPage, where));
        }
    }

    @Test
    void countsCostlyRowsByEachFilterInAReusedBuffer() {
        var collector = new SliceCollector();
        byte[] buffer = new byte[1 << 16];
        ScanPage page = createPage(COSTLY_TEXT + "Velmatek", COSTLY_TEXT + "Quorvane", COSTLY_TEXT + "Quorvane");
        for (String party : List.of("Velmatek", "Quorvane", "Velmatek")) {
            collector.startSlice(
                    SliceRequest.newBuilder()
                            .setWhere(ConditionsRecord.newBuilder().addParty(party))
                            .build(),
                    () -> false);
            for (int rowIndex = 0; rowIndex < page.getRowsCount(); rowIndex++) {
                ByteString payload = page.getRows(rowIndex).getPayload();
                payload.copyTo(buffer, 0);
                collector.visitRow(1, rowIndex + 1, buffer, 0, payload.size());
            }

            assertThat(collector.getRowCount()).isEqualTo(party.equals("Velmatek") ? 1 : 2);
        }
    }

    /** Cancels a read once it has submitted a costly row, and runs that row. */
    private void runCancelledRead() throws Throwable {
        var isCancelled = new AtomicBoolean();
        source.read(PARTY_READ, isCancelled::get, (page, _) -> pages.add(page));
        runBackgroundWork();
        isCancelled.set(true);
        costlyWork.remove().execute();
    }

    private void readPage(Task request) {
        source.read(request, () -> false, (page, _) -> pages.add(page));
    }

    private void runBackgroundWork() throws Throwable {
        while (!backgroundWork.isEmpty()) {
            backgroundWork.remove().execute();
        }
    }

    private void runAllWork() throws Throwable {
        runBackgroundWork();
        while (!costlyWork.isEmpty()) {
            costlyWork.remove().execute();
            runBackgroundWork();
        }
    }

    private static BackgroundExecutor createExecutor(Queue<Executable> queue) {
        return new BackgroundExecutor() {
            @Override
            public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                queue.add(() -> onSuccess.accept(work.call()));
            }
        };
    }

    private static ScanPage createPage(String... shippers) {
        ScanPage.Builder page = ScanPage.newBuilder().setStatus(ScanPage.Status.COMPLETE);
        for (String shipper : shippers) {
            Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                    .shipper(shipper)
                    .build();
            page.addRows(KeyedScan.newBuilder().setPayload(ScanCodec.encode(scan)));
        }
        return page.build();
    }
}
