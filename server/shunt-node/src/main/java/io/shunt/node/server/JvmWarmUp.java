package io.shunt.node.server;

import io.shunt.http.HttpWarmUp;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link WarmUp} of this process, with the {@link CompilerDirectives} of each phase. */
final class JvmWarmUp implements WarmUpSchedule.Actions {
    static final boolean CONFINES_C2 = Boolean.getBoolean("shunt.confinesC2");

    private static final Logger LOG = LoggerFactory.getLogger(JvmWarmUp.class);
    private static final int ROUND_COUNT = Integer.getInteger("shunt.warmUpRounds", 0);

    private final ClusterConfig config;
    private final MemberConfig member;
    private final boolean enablesFaults;
    private volatile boolean isCancelled;

    JvmWarmUp(ClusterConfig config, MemberConfig member, boolean enablesFaults) {
        this.config = config;
        this.member = member;
        this.enablesFaults = enablesFaults;
    }

    @Override
    public void prepareToServeCold() throws IOException {
        CompilerDirectives.compileInBackground(member.role());
        NodeClasses.initializeClasses();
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
            }
        }
        int answeredCount;
        // The log would show the synthetic cluster's events as if they were this node's.
        try (var _ = LogConfigurator.muteLog()) {
            answeredCount = WarmUp.run(config, member.role(), enablesFaults, ROUND_COUNT, () -> isCancelled);
            if (member.httpAddress() != null && !isCancelled) {
                HttpWarmUp.run();
            }
        }
        if (isCancelled) {
            return;
        }
        if (CONFINES_C2) {
            CompilerDirectives.endWarmUp();
        }
        System.gc();
        LOG.info("Warmed up with {} queries", answeredCount);
    }

    @Override
    public synchronized void cancelRounds() throws IOException {
        isCancelled = true;
        CompilerDirectives.compileInBackground(member.role());
        WarmUp.loadTransforms();
        LOG.info("Warming up on real traffic");
    }
}
