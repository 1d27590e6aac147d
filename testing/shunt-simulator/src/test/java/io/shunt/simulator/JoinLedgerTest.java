package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every sweep selects the same 10 rows, which take a quarter of the only join worker's time until a deadline. */
class JoinLedgerTest {
    private static final int ROW_COUNT = 10;
    private static final long TIMEOUT_MILLIS = 2_000;
    private static final Workload WORKLOAD = WorkloadParser.parse(
            RandomWorkload.drawJson(1), Map.of("cluster.rule", "1", "cluster.mixed", "0", "cost.join_us", "50000"));

    private JoinLedger ledger = createLedger(/* dropsCancellations= */ false);
    private long nowMillis;
    private long nextTaskId;

    @Test
    void countsOtherSweepsAndTheRowsThatTheMissedSweepLacks() {
        long first = sendSweep();
        long second = sendSweep();
        long missed = sendSweep();
        finishJoin(first, 1, ROW_COUNT);
        finishJoin(second, 1, ROW_COUNT);
        finishJoin(missed, 1, 3);

        assertJoinLoad(missed, 0.75);
    }

    @Test
    void leavesOutRepeatedJoins() {
        long missed = sendSweep();
        for (int count = 0; count < 4; count++) {
            finishJoin(missed, 1, ROW_COUNT);
        }

        assertJoinLoad(missed, 0.25);
    }

    @Test
    void leavesOutJoinsBeforeTheStartAndThoseOfLaterSweeps() {
        finishJoin(sendSweep(), 1, ROW_COUNT);
        long missed = sendSweep();
        finishJoin(sendSweep(), 1, ROW_COUNT);

        assertJoinLoad(missed, 0.25);
    }

    @ParameterizedTest
    @CsvSource({"false, 0.25", "true, 0.5"})
    void countsReplacedAttemptOnlyIfCancellationsAreDropped(boolean dropsCancellations, double expectedLoad) {
        ledger = createLedger(dropsCancellations);
        long missed = sendSweep();
        finishJoin(missed, 1, 1);
        finishJoin(missed, 2, 1);
        finishJoin(missed, 1, ROW_COUNT);

        assertJoinLoad(missed, expectedLoad);
    }

    @Test
    void findsNoLoadForSweepThatWasNeverSent() {
        long other = sendSweep();
        finishJoin(other, 1, ROW_COUNT);

        assertJoinLoad(other + 1, 0);
    }

    private JoinLedger createLedger(boolean dropsCancellations) {
        return new JoinLedger(() -> MILLISECONDS.toNanos(nowMillis), WORKLOAD, dropsCancellations);
    }

    /** Returns the sweep's deadline in milliseconds. */
    private long sendSweep() {
        nowMillis += 50;
        Request.Builder request = Request.newBuilder()
                .setTimeoutMicros(MILLISECONDS.toMicros(TIMEOUT_MILLIS))
                .setSweep(SweepQuery.newBuilder()
                        .addStations("intake-0")
                        .setFrom(ScanCodec.encodeTime(Instant.EPOCH))
                        .setTo(ScanCodec.encodeTime(Instant.EPOCH.plusSeconds(1))));
        ledger.matches(
                "client",
                "coordinator-0",
                Envelope.newBuilder()
                        .setClient(ClientMessage.newBuilder().setRequest(request))
                        .build());
        return nowMillis + TIMEOUT_MILLIS;
    }

    private void finishJoin(long deadlineMillis, long ruleVersion, int rowCount) {
        Task.Builder task = Task.newBuilder()
                .setId(nextTaskId++)
                .setSweep(true)
                .setRuleVersion(ruleVersion)
                .setTimeoutNanos(MILLISECONDS.toNanos(deadlineMillis - nowMillis + 2));
        IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> Scan.builder("intake-0", "" + index, Instant.EPOCH, "parcel"))
                .forEach(scan -> task.addPayloads(ScanCodec.encode(scan.build())));
        send("coordinator-0", "rule-0", ExecutionMessage.newBuilder().setTask(task));
        nowMillis += 100;
        TaskOutput.Builder output = TaskOutput.newBuilder()
                .setTaskId(task.getId())
                .setJoinedRowCount(rowCount)
                .addAllJoinCpuNanos(Collections.nCopies(rowCount, 1L));
        send("rule-0", "coordinator-0", ExecutionMessage.newBuilder().setOutput(output));
    }

    private void send(String senderId, String receiverId, ExecutionMessage.Builder message) {
        ledger.matches(
                senderId,
                receiverId,
                Envelope.newBuilder().setExecution(message).build());
    }

    private void assertJoinLoad(long deadlineMillis, double expectedLoad) {
        assertThat(ledger.computeJoinLoad(
                        MILLISECONDS.toNanos(deadlineMillis - TIMEOUT_MILLIS), MILLISECONDS.toNanos(deadlineMillis)))
                .isCloseTo(expectedLoad, within(1e-9));
    }
}
