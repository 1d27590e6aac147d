package io.shunt.query.admission;

import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinRoundsTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final List<Consumer<Pin>> sentRounds = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final PinRounds rounds = new PinRounds(
            new VersionPinner() {
                @Override
                public boolean hasTokenLease() {
                    return true;
                }

                @Override
                public Cancellable requestPin(Consumer<Pin> onPinned) {
                    sentRounds.add(onPinned);
                    return () -> {};
                }
            },
            loop,
            _ -> events.add("topology"));

    @Test
    void sharesOneRoundAmongTheCallersThatArrivedBeforeIt() {
        addCaller("first");
        addCaller("cancelled").cancel();
        addCaller("second");
        rounds.flush();
        rounds.flush();
        answerRound(0, 7);

        assertThat(sentRounds).hasSize(1);
        assertThat(events).containsExactly("topology", "first=7", "second=7");
    }

    @Test
    void givesNoCallerARoundThatWasSentBeforeItArrived() {
        startRound("early");
        startRound("late");
        addCaller("unsent");

        answerRound(0, 7);
        answerRound(1, 8);

        assertThat(events).containsExactly("topology", "early=7", "topology", "late=8");
    }

    @Test
    void servesTheCallersOfAnUnansweredRoundOnceFromALaterOne() {
        startRound("early");
        scheduler.runFor(Duration.ofMillis(30));
        startRound("late");
        assertThat(rounds.getWaitNanos(loop.nanoTime())).isEqualTo(30 * MILLISECOND);

        answerRound(1, 8);
        answerRound(0, 7);

        assertThat(events).filteredOn(event -> event.contains("=")).containsExactly("early=8", "late=8");
        assertThat(rounds.getWaitNanos(loop.nanoTime())).isZero();
    }

    @Test
    void boundsTheRoundsOnASlowCatalogAndLosesNoCaller() {
        IntStream.range(0, 100).forEach(index -> startRound("caller-" + index));
        int roundCount = sentRounds.size();
        assertThat(roundCount).isLessThan(20);

        answerRound(roundCount - 1, 7);
        rounds.flush();
        answerRound(roundCount, 8);

        assertThat(events).filteredOn(event -> event.endsWith("=7")).hasSize(roundCount);
        assertThat(events).filteredOn(event -> event.endsWith("=8")).hasSize(100 - roundCount);
    }

    private Cancellable addCaller(String name) {
        return rounds.add(pin -> events.add(name + "=" + pin.ruleVersion()));
    }

    private void startRound(String callerName) {
        addCaller(callerName);
        rounds.flush();
    }

    private void answerRound(int index, long version) {
        sentRounds.get(index).accept(new Pin(version, ByteString.EMPTY, 4, createTopology(1, 1, 1)));
    }
}
