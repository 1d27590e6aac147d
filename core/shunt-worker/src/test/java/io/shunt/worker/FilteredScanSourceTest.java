package io.shunt.worker;

import static io.shunt.worker.FilteredScanSource.MAX_BACKGROUND_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.Task;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class FilteredScanSourceTest {
    private static final Task PARTY_READ = Task.newBuilder()
            .setWhere(ConditionsRecord.newBuilder().addParty("OOO Velmatek"))
            .build();

    private final Queue<Executable> backgroundWork = new ArrayDeque<>();
    private final List<ScanPage> pages = new ArrayList<>();
    private int startedReadCount;
    private ScanPage storedPage = createPage("Dover Ltd", "Velmatek OOO", "");

    private final FilteredScanSource source = new FilteredScanSource(
            (_, onPage) -> {
                startedReadCount++;
                onPage.accept(storedPage);
            },
            new BackgroundExecutor() {
                @Override
                public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                    backgroundWork.add(() -> onSuccess.accept(work.call()));
                }
            },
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
        while (!backgroundWork.isEmpty()) {
            backgroundWork.remove().execute();
        }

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
        backgroundWork.remove().execute();
        assertThat(pages).containsExactly(page);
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
