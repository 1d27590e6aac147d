package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt station}. */
@Command(name = "station", description = "Closes a station, or opens it again.")
public final class StationCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Spec
    private CommandSpec spec;

    @Command(
            name = "close",
            description = "Refuses new scans of a station. Its stored scans stay in sweeps until they expire.")
    void closeStation(@Parameters(paramLabel = "STATION") String station, @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            long epoch = client.getAdmin().closeStation(station, TIMEOUT).join();
            spec.commandLine().getOut().println(station + " is closed (topology epoch " + epoch + ")");
        }
    }

    @Command(name = "open", description = "Accepts scans of a closed station again.")
    void openStation(@Parameters(paramLabel = "STATION") String station, @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            long epoch = client.getAdmin().openStation(station, TIMEOUT).join();
            spec.commandLine().getOut().println(station + " is open (topology epoch " + epoch + ")");
        }
    }
}
