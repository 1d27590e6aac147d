package io.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandMessagesTest {
    @Test
    void offlineSearchDoesNotClaimThatItsDirectoryWasNotSearched(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("decisions.spool"));
        var errors = new StringWriter();
        String[] arguments = {"decisions", "P", "--log", directory.toString()};

        ShuntCommand.createCommandLine(arguments)
                .setErr(new PrintWriter(errors))
                .execute(arguments);

        assertThat(errors.toString()).contains(directory + " was searched, but may lack records");
    }

    @ParameterizedTest
    @CsvSource({
        "sweep --from x, --from=\"x\"",
        "gateway --port 70000, --port=70000",
        "gateway --spool-mib 0, --spool-mib=0"
    })
    void malformedValueIsAUsageError(String command, String expectedMessage) {
        var errors = new StringWriter();
        String[] arguments = command.split(" ");

        int exitCode = ShuntCommand.createCommandLine(arguments)
                .setErr(new PrintWriter(errors))
                .execute(arguments);

        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains(expectedMessage);
    }
}
