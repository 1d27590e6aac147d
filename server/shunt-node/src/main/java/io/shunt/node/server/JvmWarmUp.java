package io.shunt.node.server;

import io.shunt.http.HttpWarmUp;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link WarmUp} of this process, and controls the compilers in each phase. */
final class JvmWarmUp implements WarmUpSchedule.Actions {
    static final boolean CONFINES_C2 = Boolean.getBoolean("shunt.confinesC2");

    private static final Logger LOG = LoggerFactory.getLogger(JvmWarmUp.class);
    private static final int ROUND_COUNT = Integer.getInteger("shunt.warmUpRounds", 0);

    /** Enough for C1 to compile the code that runs once for each query. */
    private static final int MAX_QUICK_ROUND_COUNT = 40;

    /** A node that serves cold first needs its CPU time for the backlog. Nodes that have started together draw different delays. */
    private static final Duration MIN_COLD_PACING_DELAY = Duration.ofSeconds(10);

    private final ClusterConfig config;
    private final MemberConfig member;
    private final boolean enablesFaults;
    private volatile boolean isCancelled;
    private boolean hasDirectives;

    JvmWarmUp(ClusterConfig config, MemberConfig member, boolean enablesFaults) {
        this.config = config;
        this.member = member;
        this.enablesFaults = enablesFaults;
    }

    /** Runs a few rounds with C1 alone, and leaves C2's work to the {@link CompilerPacer}. */
    void runQuickRounds() throws IOException, InterruptedException {
        NodeClasses.initializeClasses();
        CompilerPacer.lowerC1Thresholds();
        // A slow pin goes to another replica.
        finishRounds(runQueries(Math.min(ROUND_COUNT, member.role() == NodeRole.CATALOG ? 1 : MAX_QUICK_ROUND_COUNT)));
        CompilerPacer.restoreThresholds();
        startInBackground(CompilerPacer::paceProfiling);
    }

    @Override
    public void runRounds() throws IOException, InterruptedException {
        if (ROUND_COUNT == 0) {
            return;
        }
        NodeClasses.initializeClasses();
        synchronized (this) {
            if (CONFINES_C2 && !isCancelled) {
                CompilerDirectives.beginWarmUp(member.role());
                hasDirectives = true;
                CompilerPacer.profileForWarmUp();
            }
        }
        int answeredCount = runQueries(ROUND_COUNT);
        synchronized (this) {
            if (isCancelled) {
                return;
            }
            if (CONFINES_C2) {
                CompilerDirectives.endWarmUp(member.role());
                CompilerPacer.restoreThresholds();
            }
        }
        finishRounds(answeredCount);
    }

    /** Returns the number of queries that were answered. */
    private int runQueries(int roundCount) throws IOException, InterruptedException {
        // The log would show the synthetic cluster's events as if they were this node's.
        try (var _ = LogConfigurator.muteLog()) {
            int answeredCount = WarmUp.run(config, member.role(), enablesFaults, roundCount, () -> isCancelled);
            if (member.httpAddress() != null && !isCancelled) {
                HttpWarmUp.run();
            }
            return answeredCount;
        }
    }

    private static void finishRounds(int answeredCount) {
        System.gc();
        LOG.info("Warmed up with {} queries", answeredCount);
    }

    @Override
    public synchronized void cancelRounds() throws IOException {
        isCancelled = true;
        CompilerPacer.pauseProfiling();
        if (hasDirectives) {
            CompilerDirectives.clearDirectives();
        }
        startInBackground(() -> {
            long delayMillis = MIN_COLD_PACING_DELAY.toMillis();
            Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis, 2 * delayMillis));
            NodeClasses.initializeClassesBesideQueries();
            WarmUp.loadTransforms();
            CompilerPacer.paceProfiling();
        });
        LOG.info("Warming up on real traffic");
    }

    private interface BackgroundTask {
        void run() throws IOException, InterruptedException;
    }

    private static void startInBackground(BackgroundTask task) {
        Thread.ofPlatform().name("compiler-pacer").daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException("pacing the compilers failed", e);
            }
        });
    }
}
