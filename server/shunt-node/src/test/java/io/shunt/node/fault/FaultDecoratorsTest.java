package io.shunt.node.fault;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionTransfer;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultDecoratorsTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");
    private final NodeContext context = node.getContext();
    private final TimerProcessor core = new TimerProcessor(scheduler, node.getLoop());
    private FaultSettings settings = FaultSettings.NONE;
    private final FaultDecorators decorators = FaultDecorators.create(() -> settings);

    @Test
    void stepsOnlyTheWallClock() {
        EventLoop loop = decorators.decorateLoop(context.loop());

        settings = FaultSettings.builder().clockOffsetMillis(-5_000).build();

        assertThat(loop.wallTimeMillis()).isEqualTo(context.loop().wallTimeMillis() - 5_000);
        assertThat(loop.nanoTime()).isEqualTo(context.loop().nanoTime());
    }

    @Test
    void metersTheMeasuredAndNotTheRequestedCpuTime() {
        // A TimerProcessor uses no real CPU time.
        decorators.decorateProcessor(core, 1, context).burn(SECONDS.toNanos(1_000));

        assertThat(context.metrics().takeSnapshot().get("stand_in_cpu_nanos_total"))
                .isLessThan(100e9);
    }

    @Test
    void excludesTheExtraTimeOfSlowInstructionsFromTheWorkRatio() {
        settings = FaultSettings.builder().instructionSlowdown(8).build();

        FaultDecorators.create(() -> settings, core::getCpuTimeNanos)
                .decorateProcessor(core, 1, context)
                .burn(100);

        assertThat(core.getCpuTimeNanos()).isEqualTo(800);
        assertThat(context.metrics().takeSnapshot()).containsEntry("stand_in_cpu_nanos_total", 100.0);
    }

    @Test
    void withholdsEachRuleVersionFromItsFirstArrival() {
        List<Long> deliveredVersions = new ArrayList<>();
        Component subscription = decorators.decorateRuleSubscription(
                new Component() {
                    @Override
                    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
                        deliveredVersions.add(RuleSubscription.getCarriedVersion(envelope));
                    }
                },
                context);
        Peer catalog = context.network().getPeer("catalog-0");
        settings = FaultSettings.builder()
                .ruleDelayNanos(SECONDS.toNanos(2), SECONDS.toNanos(3), 1)
                .build();

        subscription.onMessage(catalog, createTransfer(7), 0);
        subscription.onMessage(catalog, Envelope.getDefaultInstance(), 0);
        scheduler.runFor(Duration.ofMillis(1_999));
        subscription.onMessage(catalog, createTransfer(7), 0);
        subscription.onMessage(catalog, createTransfer(8), 0);
        assertThat(deliveredVersions).containsExactly(0L);

        scheduler.runFor(Duration.ofMillis(1_002));
        assertThat(deliveredVersions).containsExactly(0L, 7L, 7L);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, Infinity", "0, 4, 0.5", "0.5, 1, 0.5", "0.5, 10, 0.05"})
    void dividesCoresBySlowdown(double throttleCores, double slowdown, double expectedCores) {
        assertThat(FaultSettings.builder()
                        .throttleCores(throttleCores)
                        .cpuSlowdown(slowdown)
                        .build()
                        .computeCoreLimit(2))
                .isEqualTo(expectedCores);
    }

    private static Envelope createTransfer(long version) {
        var transfer = VersionTransfer.newBuilder().setId(VersionId.newBuilder().setVersion(version));
        return Envelope.newBuilder()
                .setCatalog(CatalogMessage.newBuilder().setVersionTransfer(transfer))
                .build();
    }
}
