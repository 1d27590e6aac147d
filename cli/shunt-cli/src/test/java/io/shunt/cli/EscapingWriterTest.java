package io.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.json.JsonOutput;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class EscapingWriterTest {
    @Test
    void leavesNoControlOrDirectionCharacterInJson() throws IOException {
        var text = new StringWriter();

        try (var writer = new EscapingWriter(new PrintWriter(text))) {
            writer.write(JsonOutput.format(json -> json.writeString("ä\u001b\u009b2J" + (char) 0x202e + "x")) + "\n");
        }

        assertThat(text.toString()).isEqualTo("\"ä\\u001B\\u009b2J\\u202ex\"\n");
    }
}
