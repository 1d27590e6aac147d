package io.shunt.query.admission;

import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.PinScope;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinRoundsTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final List<PinListener> sentRounds = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final PinRounds rounds = new PinRounds(
            new VersionPinner() {
                @Override
                public boolean hasTokenLease() {
                    return true;
                }

                @Override
                public Cancellable requestPin(PinListener listener) {
                    sentRounds.add(listener);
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
    void givesAPartialPinOnlyToTheCallersOfItsScope() {
        for (PinScope scope : List.of(PinScope.PIN_SCOPE_ALL, PinScope.PIN_SCOPE_SWEEPS, PinScope.PIN_SCOPE_SCREENS)) {
            rounds.add(scope, _ -> events.add(scope.name()));
        }
        rounds.flush();
        rounds.add(PinScope.PIN_SCOPE_SCREENS, _ -> events.add("late"));
        rounds.flush();

        sentRounds.getFirst().onPartialPin(createPin(7), PinScope.PIN_SCOPE_SCREENS);
        sentRounds.getFirst().onPartialPin(createPin(7), PinScope.PIN_SCOPE_SWEEPS);
        answerRound(0, 7);

        assertThat(events)
                .containsExactly(
                        "topology", "PIN_SCOPE_SCREENS", "topology", "PIN_SCOPE_SWEEPS", "topology", "PIN_SCOPE_ALL");
    }

    @Test
    void startsFurtherRoundsWhileEarlierOnesWaitForATopology() {
        for (int index = 0; index < 50; index++) {
            startRound("waiting");
            scheduler.runFor(Duration.ofMillis(5));
            sentRounds.get(index).onPartialPin(createPin(7), PinScope.PIN_SCOPE_SCREENS);
        }
        assertThat(rounds.getWaitNanos(loop.nanoTime())).isZero();

        answerRound(49, 7);

        assertThat(events).filteredOn("waiting=7"::equals).hasSize(50);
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
    void sendsWaitingCallersWhenADelayedRoundStarts() {
        startRound("early");
        addCaller("late");

        sentRounds.getFirst().onDelayedStart();
        answerRound(1, 7);

        assertThat(events).containsExactly("topology", "early=7", "late=7");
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
        sentRounds.get(index).onPinned(createPin(version));
    }

    private static Pin createPin(long version) {
        return new Pin(version, ByteString.EMPTY, 4, createTopology(1, 1, 1));
    }
}
