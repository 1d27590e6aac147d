package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Scorer;
import io.shunt.node.ScorerArchive;
import io.shunt.node.Scorers;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.scoring.ScorerSandbox;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs each scorer class of one version in processes of its own, from a sealed copy of its files. Stand-ins stay in the worker. */
public final class ProcessSandbox implements ScorerSandbox, Closeable {
    private final SealedScorers files;
    private final List<ScorerSupervisor> supervisors = new ArrayList<>();
    private final List<Scorer> sharedScorers = new ArrayList<>();
    private final List<Scorer> isolatedScorers = new ArrayList<>();

    /**
     * Blocks until the shared processes have created the scorers.
     *
     * @param processor must forward to a {@link SandboxProcessor}; may be null if {@code version} has no stand-in
     */
    public ProcessSandbox(
            ScorerArchive.Version version,
            @Nullable Processor processor,
            UnaryOperator<Scorer> decorator,
            Path crashReportFile)
            throws IOException {
        files = new SealedScorers(version);
        try {
            for (int index = 0; index < version.scorers().size(); index++) {
                ScorerConfig config = files.getScorer(index);
                if (config.className() == null) {
                    sharedScorers.add(decorator.apply(Scorers.createStandIn(config, requireNonNull(processor))));
                    isolatedScorers.add(sharedScorers.getLast());
                } else {
                    var supervisor = new ScorerSupervisor(files, config, version.isParentFirst(), crashReportFile);
                    supervisors.add(supervisor);
                    sharedScorers.add(decorator.apply(supervisor.getSharedScorer()));
                    isolatedScorers.add(decorator.apply(supervisor.getIsolatedScorer()));
                }
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Starts {@code version}, which has only scorer classes, for use outside a worker. */
    public static ProcessSandbox openWithoutStandIns(ScorerArchive.Version version, Path crashReportFile)
            throws IOException {
        return new ProcessSandbox(version, null, UnaryOperator.identity(), crashReportFile);
    }

    @Override
    public List<Scorer> getSharedScorers() {
        return sharedScorers;
    }

    @Override
    public List<Scorer> getIsolatedScorers() {
        return isolatedScorers;
    }

    @Override
    public void replaceSharedProcess() {
        supervisors.forEach(ScorerSupervisor::replaceSharedProcess);
    }

    @Override
    public boolean failOver() {
        return applyToAll(ScorerSupervisor::failOver);
    }

    @Override
    public boolean isStandbyPending() {
        return supervisors.stream().anyMatch(ScorerSupervisor::isStandbyPending);
    }

    @Override
    public boolean prepareIsolatedProcess() {
        return applyToAll(ScorerSupervisor::prepareIsolatedProcess);
    }

    /** Returns whether {@code action} returned true for every scorer. */
    private boolean applyToAll(Predicate<ScorerSupervisor> action) {
        return supervisors.stream().filter(action).count() == supervisors.size();
    }

    @Override
    public void killIsolatedProcess() {
        supervisors.forEach(ScorerSupervisor::killIsolatedProcess);
    }

    @Override
    public void close() {
        supervisors.forEach(ScorerSupervisor::close);
        files.close();
    }
}
