package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt cluster set}. */
@Command(name = "set", description = "Changes settings of the running cluster, and prints all of them.")
final class SetCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(
            paramLabel = "KEY=VALUE",
            arity = "0..*",
            description =
                    "retention_s, repair_after_s (0 turns repair off), require_approval or require_second_operator.")
    private Map<String, String> valueByKey = new LinkedHashMap<>();

    @Option(names = "--allow-data-loss", description = "Confirms a shorter retention, which deletes older scans.")
    private boolean allowsDataLoss;

    @Override
    public Integer call() throws IOException {
        try (ShuntClient client = connection.createClient()) {
            if (!valueByKey.isEmpty()) {
                client.getAdmin()
                        .changeSettings(valueByKey, allowsDataLoss, TIMEOUT)
                        .join();
            }
            client.getAdmin()
                    .getSettings(TIMEOUT)
                    .join()
                    .forEach((key, value) -> spec.commandLine().getOut().println(key + "=" + value));
        }
        return 0;
    }
}
