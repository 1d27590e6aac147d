package io.shunt.cli.bench;

import picocli.CommandLine.Option;

/** {@code --reuse}. */
public final class ReuseOption {
    private enum Setting {
        ON,
        OFF
    }

    @Option(
            names = "--reuse",
            paramLabel = "on|off",
            description =
                    "Whether the scores and verdict of a row may serve several queries. This version supports only off.")
    private Setting setting = Setting.OFF;

    public boolean isOn() {
        return setting == Setting.ON;
    }
}
