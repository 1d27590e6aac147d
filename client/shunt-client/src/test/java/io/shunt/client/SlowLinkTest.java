package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScriptedCoordinator.Exchange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes of 4 MB over a link that carries one copy in 17 s. */
class SlowLinkTest {
    private static final int TRANSFER_MILLIS = 17_000;
    private static final List<Scan> SCANS = IntStream.range(0, 2_000)
            .mapToObj(index -> Scan.builder("s0", "" + index, Instant.EPOCH, "LF1")
                    .description("x".repeat(2_000))
                    .build())
            .toList();

    private final TestCluster cluster = new TestCluster(4);
    private final Queue<Exchange> queuedCopies = new ArrayDeque<>();
    private boolean isStorageAvailable = true;

    SlowLinkTest() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen()) {
                exchange.answerUnstored();
                return;
            }
            queuedCopies.add(exchange);
            if (queuedCopies.size() == 1) {
                cluster.runAfter(TRANSFER_MILLIS, this::deliverCopy);
            }
        });
    }

    @Test
    void confirmsTheScansOfAScreenAfterAStorageOutage() {
        isStorageAvailable = false;
        var future = cluster.client.screen(new ScreenRequest(SCANS, Duration.ofSeconds(60)));
        cluster.runFor(60_000);
        isStorageAvailable = true;

        cluster.runFor(120_000);

        assertThat(future.resultNow().storeOutcome()).isCompleted();
        assertThat(queuedCopies.size()).isZero();
    }

    @Test
    void sendsNoBurstOfCopiesBeforeTheDeadlineOfAStore() {
        cluster.setHandler(_ -> {});

        cluster.waitFor(cluster.client.store(SCANS, Duration.ofSeconds(60)));

        // From the second copy on, the waits grow by 2, 4, 8, 16 and 32 s.
        assertThat(cluster.exchanges.size()).isBetween(2, 6);
    }

    @Test
    void leavesNoCopyOnTheLinkAfterAConfirmation() {
        cluster.clientNode.setSendingLargeMessage(() -> !queuedCopies.isEmpty());

        var future = cluster.client.store(SCANS, Duration.ofSeconds(60));
        cluster.waitFor(future);

        assertThat(future).isCompleted();
        assertThat(queuedCopies.size()).as("queued copies").isZero();
    }

    @Test
    void sendsACopyOnceTheTransferHasStalled() {
        cluster.setHandler(_ -> {});
        cluster.clientNode.setSendingLargeMessage(() -> true);
        var _ = cluster.client.screen(new ScreenRequest(SCANS, Duration.ofSeconds(60)));
        cluster.runFor(20_000);
        assertThat(cluster.exchanges.size()).isOne();

        cluster.clientNode.setSendingLargeMessage(() -> false);
        cluster.runFor(10_000);

        assertThat(cluster.exchanges.size()).isGreaterThan(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 450", "300, 900"})
    void leavesTimeForACopyAfterAStall(int stallAtMillis, int maxCopyAtMillis) {
        cluster.setHandler(_ -> {});
        long stallAtNanos = cluster.clientNode.getLoop().nanoTime() + MILLISECONDS.toNanos(stallAtMillis);
        // The transport takes 500 ms without progress for a stall, unless its caller names less.
        cluster.clientNode.setSendingLargeMessageByMaxStall(
                maxStallNanos -> cluster.clientNode.getLoop().nanoTime() - stallAtNanos
                        < Math.min(maxStallNanos, MILLISECONDS.toNanos(500)));

        var _ = cluster.client.screen(new ScreenRequest(SCANS.subList(0, 500), Duration.ofMillis(1_200)));
        cluster.runFor(maxCopyAtMillis);

        assertThat(cluster.exchanges.size()).isGreaterThan(1);
    }

    private void deliverCopy() {
        Exchange exchange = queuedCopies.remove();
        if (isStorageAvailable) {
            exchange.answer();
        } else {
            exchange.fail(ErrorCode.OUTCOME_UNKNOWN);
        }
        if (!queuedCopies.isEmpty()) {
            cluster.runAfter(TRANSFER_MILLIS, this::deliverCopy);
        }
    }
}
