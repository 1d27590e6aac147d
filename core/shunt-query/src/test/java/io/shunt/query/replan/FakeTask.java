package io.shunt.query.replan;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.SNAPSHOT;
import static io.shunt.query.Fixtures.createNode;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Planner;
import java.util.ArrayList;
import java.util.List;

/** A task whose status a test sets. It is healthy until then. */
final class FakeTask implements Reoptimizer.Target {
    final NodeModel node = createNode(1, 0);
    final List<Trigger> triggers = new ArrayList<>();
    TaskStatus.State state;
    Fragment fragment = Planner.planScreen(SNAPSHOT).createFragment(ScorerSet.ofFirst(2), true);
    Lane lane = Lane.SCREEN;
    long deadlineNanos = 1_000 * MILLISECOND;
    long usualLatencyNanos = Long.MAX_VALUE;
    double longCallWorkNanos;
    double copyPriceNanos;
    double poolPrice = 100;
    /** How much sooner a copy would finish. */
    long slownessNanos;

    boolean canBeRaced = true;
    boolean isProbeLate;
    boolean quiet;
    boolean costly;
    int probeCount;

    FakeTask(TaskStatus.State state) {
        this.state = state;
    }

    /** Returns the triggers of the replacements so far. The task was sent at time 0. */
    List<Trigger> applyRule(ReplanRule rule, long nowNanos) {
        new Reoptimizer(null, null, List.of(rule)).reviewTask(this, nowNanos);
        return triggers;
    }

    @Override
    public void probeNode(long nowNanos) {
        probeCount++;
    }

    @Override
    public void replace(Revision revision, long nowNanos) {
        triggers.add(revision.getTrigger());
    }

    @Override
    public TaskStatus.State getState() {
        return state;
    }

    @Override
    public Fragment getFragment() {
        return fragment;
    }

    @Override
    public boolean canBeRaced() {
        return canBeRaced;
    }

    @Override
    public boolean isProbeLate(long nowNanos) {
        return isProbeLate;
    }

    @Override
    public Lane getLane() {
        return lane;
    }

    @Override
    public NodeModel getNode() {
        return node;
    }

    @Override
    public boolean isReplacement() {
        return false;
    }

    @Override
    public boolean isReplaced() {
        return !triggers.isEmpty();
    }

    @Override
    public long getElapsedNanos(long nowNanos) {
        return nowNanos;
    }

    @Override
    public long getSlackNanos(long nowNanos) {
        return deadlineNanos - nowNanos;
    }

    @Override
    public double getWorkNanos() {
        return (double) CONFIG.maxBatchNanos;
    }

    @Override
    public double getLongCallWorkNanos() {
        return longCallWorkNanos;
    }

    @Override
    public double estimateCopyPriceNanos() {
        return copyPriceNanos;
    }

    @Override
    public double getPoolPrice() {
        return poolPrice;
    }

    @Override
    public long getMeanCopyNanos() {
        return getUsualCopyNanos();
    }

    @Override
    public long getUsualCopyNanos() {
        return usualLatencyNanos - slownessNanos;
    }

    @Override
    public long getUsualLatencyNanos() {
        return usualLatencyNanos;
    }

    @Override
    public boolean isQuiet(long nowNanos) {
        return quiet;
    }

    @Override
    public boolean exceededEstimate() {
        return costly;
    }
}
