package io.shunt.cli.bench;

import io.shunt.node.config.ClusterConfig;
import picocli.CommandLine.Option;

/** {@code --reuse} and {@code --reuse-cache-mib}. */
public final class ReuseOption {
    private enum Setting {
        ON,
        OFF
    }

    @Option(
            names = "--reuse",
            paramLabel = "on|off",
            description = "Whether the scores and verdict of a row may serve several queries. Default: on.")
    private Setting setting = Setting.ON;

    @Option(
            names = "--reuse-cache-mib",
            paramLabel = "MIB",
            description = "The memory of each coordinator for those results. Default: ${DEFAULT-VALUE}.")
    private double cacheMib = ClusterConfig.DEFAULT_REUSE_CACHE_MIB;

    /** Returns 0 if reuse is off. */
    public double getCacheMib() {
        return setting == Setting.ON ? cacheMib : 0;
    }
}
