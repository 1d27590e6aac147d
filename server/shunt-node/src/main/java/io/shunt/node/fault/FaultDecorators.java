package io.shunt.node.fault;

import io.shunt.api.Scorer;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.ThrottledProcessor;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The points at which faults enter a node's components. Each default method returns its argument unchanged. */
public interface FaultDecorators {

    /**
     * With fault injection, a worker also holds its configured scorers under each digest from 1 to this one. A run can
     * then activate another version of the scorers without restarting every worker first.
     */
    int MAX_INJECTED_SCORER_DIGEST = 1_000;

    FaultDecorators NONE = new FaultDecorators() {};

    /**
     * Returns decorators for the CPU throttle, the faults of CPU and scorers, {@code rule_delay} and {@code clock_skew}, which also
     * count {@code stand_in_cpu_nanos_total}. The caller injects the faults of its own network and disk.
     */
    static FaultDecorators create(Supplier<FaultSettings> settings) {
        return create(settings, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    /** As {@link #create(Supplier)}, with the clock that measures the stand-ins. */
    static FaultDecorators create(Supplier<FaultSettings> settings, LongSupplier threadCpuClock) {
        return new FaultDecorators() {
            @Override
            public EventLoop decorateLoop(EventLoop loop) {
                return new SkewedEventLoop(loop, settings);
            }

            @Override
            public Processor decorateProcessor(Processor processor, double cores, NodeContext context) {
                var metered =
                        new MeteredProcessor(processor, threadCpuClock, context.metrics(), this::findScorerFaults);
                return new ThrottledProcessor(
                        metered, context.loop(), () -> settings.get().computeCoreLimit(cores));
            }

            @Override
            public ScorerFaults findScorerFaults() {
                FaultSettings current = settings.get();
                return new ScorerFaults(current.scorerThrows(), current.instructionSlowdown());
            }

            @Override
            public Scorer decorateScorer(Scorer scorer, Processor processor) {
                return scan -> {
                    findScorerFaults().injectFault(scan, processor);
                    return ScopedValue.where(MeteredProcessor.IS_SCORING, true).call(() -> scorer.score(scan));
                };
            }

            @Override
            public boolean isScorerAlias(long digest) {
                return FaultDecorators.isInjectedDigest(digest);
            }

            @Override
            public Component decorateRuleSubscription(Component subscription, NodeContext context) {
                return new DelayedRuleSubscription(subscription, context, settings);
            }
        };
    }

    static boolean isInjectedDigest(long digest) {
        return digest >= 1 && digest <= MAX_INJECTED_SCORER_DIGEST;
    }

    default EventLoop decorateLoop(EventLoop loop) {
        return loop;
    }

    default Processor decorateProcessor(Processor processor, double cores, NodeContext context) {
        return processor;
    }

    /** Returns null on a node without fault injection. */
    default @Nullable ScorerFaults findScorerFaults() {
        return null;
    }

    default Scorer decorateScorer(Scorer scorer, Processor processor) {
        return scorer;
    }

    /** Returns whether {@code digest} stands for the worker's configured scorers. */
    default boolean isScorerAlias(long digest) {
        return false;
    }

    default Component decorateRuleSubscription(Component subscription, NodeContext context) {
        return subscription;
    }
}
