package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Scan;
import io.shunt.node.ScorerArchive;
import io.shunt.node.Scorers;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.scoring.LoadedScorer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Runs each scorer of one version that needs it in processes of its own, from a sealed copy of its files. */
public final class ProcessSandbox implements Closeable {
    private final SealedScorers files;
    private final Map<String, ScorerSupervisor> supervisorByName = new LinkedHashMap<>();

    /** Blocks until the shared processes have created the scorers. */
    public ProcessSandbox(ScorerArchive.Version version, Path crashReportFile) throws IOException {
        files = new SealedScorers(version);
        try {
            for (int index = 0; index < version.scorers().size(); index++) {
                ScorerConfig config = files.getScorer(index);
                if (config.needsChildProcess()) {
                    supervisorByName.put(
                            config.name(),
                            new ScorerSupervisor(files, config, version.isParentFirst(), crashReportFile));
                }
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns the scorer of {@code config} for use on the event loop of {@code context}. */
    public LoadedScorer connectScorer(
            ScorerConfig config, double cpuCores, NodeContext context, Processor processor, FaultDecorators faults) {
        ScorerSupervisor supervisor = getSupervisor(config.name());
        var link = new ScorerLink(supervisor, context, processor, faults);
        return new LoadedScorer(
                config.name(),
                Scorers.resolveLimits(config, supervisor.getDeclaredLimits(), cpuCores),
                link.getSharedRunner(),
                link);
    }

    /** Blocks until the shared process has scored {@code scan}, for use outside a worker. Throws {@link ScoreException}. */
    public int computeScore(String scorerName, Scan scan) {
        return getSupervisor(scorerName).selectSharedProcess().computeScore(ScanCodec.encode(scan));
    }

    ScorerSupervisor getSupervisor(String scorerName) {
        return requireNonNull(supervisorByName.get(scorerName));
    }

    @Override
    public void close() {
        supervisorByName.values().forEach(ScorerSupervisor::close);
        files.close();
    }
}
