package io.shunt.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The real jars of the previous release, which {@code bin/previous-release} builds from this repository's history. */
record PreviousRelease(Path root) {
    static PreviousRelease build() throws IOException, InterruptedException {
        Process script = new ProcessBuilder("bin/previous-release")
                .directory(new File("../.."))
                .redirectErrorStream(true)
                .start();
        String output = script.inputReader().readAllAsString();
        assertThat(script.waitFor()).as(output).isZero();
        return new PreviousRelease(Path.of(output.lines().toList().getLast()));
    }

    ProcessBuilder createCommandProcess(String... arguments) {
        return new ProcessBuilder(
                Stream.concat(Stream.of(root.resolve("bin/shunt").toString()), Stream.of(arguments))
                        .toList());
    }

    /** Returns a loader that shares only the JDK with this release. */
    ClassLoader createClassLoader() throws IOException {
        return new URLClassLoader(
                new URL[] {root.resolve("lib/shunt-node.jar").toUri().toURL()}, ClassLoader.getPlatformClassLoader());
    }
}
