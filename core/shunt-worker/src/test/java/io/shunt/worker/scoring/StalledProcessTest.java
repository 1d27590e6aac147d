package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.worker.scoring.BatchRunner.CallState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A process in which no call returns. Each reports the state that the test gives its row. */
class StalledProcessTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");
    private final Map<ByteString, CallState> stateByPayload = new HashMap<>();
    private final List<String> suspectedRows = new ArrayList<>();
    private final CountingSandbox sandbox = new CountingSandbox();
    private final List<LoadedScorer> scorers = List.of(
            new LoadedScorer("risk", new ScorerLimits(4, 1), (payloads, _, _) -> new HungBatch(payloads), sandbox));
    private final ScorerExecutor executor = new ScorerExecutor(node.getContext(), _ -> scorers, 1, (_, _, _) -> {});

    @Test
    void startsNoProcessWhileTheCallsOfASlowMachineCompute() {
        submitRow("first", CallState.RUNNABLE, 300);
        submitRow("second", CallState.RUNNABLE, 600);

        assertThat(List.of(sandbox.failoverCount, sandbox.isolationCount)).containsOnly(0);
        assertThat(suspectedRows).isEmpty();
    }

    @Test
    void failsOverOnceAControlRowHasComputedForASecond() {
        submitRow("first", CallState.RUNNABLE, 1_300);

        assertThat(sandbox.failoverCount).isOne();
    }

    @Test
    void isolatesARowThatWaitsBesideAnEarlierOverdueCall() {
        submitRow("first", CallState.RUNNABLE, 400);
        submitRow("second", CallState.WAITING, 100);

        assertThat(sandbox.isolationCount).isPositive();
    }

    @Test
    void suspectsTheOwnerOfTheLockAlthoughAnotherCallStartedEarlier() {
        stateByPayload.put(ScorerSandbox.MADE_UP_PAYLOAD, CallState.WAITING);
        submitRow("waits", CallState.WAITING, 5);
        submitRow("locks", CallState.HOLDS_AWAITED_LOCK, 80);

        assertThat(suspectedRows).containsExactly("locks");
    }

    @Test
    void suspectsTheOldestCallIfTheLockHasNoKnownOwner() {
        stateByPayload.put(ScorerSandbox.MADE_UP_PAYLOAD, CallState.WAITING);
        submitRow("first", CallState.WAITING, 1);
        submitRow("second", CallState.WAITING, 80);

        assertThat(suspectedRows).containsExactly("first");
    }

    private void submitRow(String name, CallState state, int runMillis) {
        ByteString payload = ByteString.copyFromUtf8(name);
        stateByPayload.put(payload, state);
        executor.submit(
                new ScoreStage(0, List.of(0)),
                List.of(payload),
                _ -> name.hashCode(),
                0,
                scheduler.nanoTime() + SECONDS.toNanos(10),
                new ScoreListener() {
                    @Override
                    public void onScores(int rowIndex, int[] scores, long[] cpuNanos) {}

                    @Override
                    public void onFailure(int rowIndex, ScoreFailure failure) {
                        if (failure.getCause() == ScoreFailure.Cause.SUSPECTED) {
                            suspectedRows.add(name);
                        }
                    }
                });
        scheduler.runFor(Duration.ofMillis(runMillis));
    }

    private final class HungBatch implements BatchRunner.RunningBatch {
        private final ByteString payload;
        private final long startNanos = scheduler.nanoTime();

        HungBatch(List<ByteString> payloads) {
            payload = payloads.getFirst();
        }

        @Override
        public long getCallStartNanos() {
            return startNanos;
        }

        @Override
        public CallState getCallState() {
            return stateByPayload.getOrDefault(payload, CallState.RUNNABLE);
        }

        @Override
        public BatchRunner.RunningCall truncateIfStartedBy(long maxStartNanos) {
            return startNanos > maxStartNanos
                    ? null
                    : new BatchRunner.RunningCall(startNanos, BatchResult.createLost(0));
        }

        @Override
        public void setThrottled(boolean throttled) {}
    }

    private static final class CountingSandbox implements ScorerSandbox {
        private int failoverCount;
        private int isolationCount;

        @Override
        public BatchRunner getIsolatedRunner() {
            throw new AssertionError("the isolated process is never ready");
        }

        @Override
        public void replaceSharedProcess() {}

        @Override
        public boolean failOver() {
            failoverCount++;
            return true;
        }

        @Override
        public boolean isStandbyPending() {
            return false;
        }

        @Override
        public boolean prepareIsolatedProcess() {
            isolationCount++;
            return false;
        }

        @Override
        public boolean tryIsolateStandby() {
            return false;
        }

        @Override
        public void killIsolatedProcess() {}
    }
}
