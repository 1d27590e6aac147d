package io.shunt.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class JsonBufferTest {
    @Test
    void appendsExactlyTheStringsThatNeedNoEscape() throws IOException {
        for (char character = 0; character < 0x100; character++) {
            for (int offset = 0; offset < 10; offset++) {
                String text = "p".repeat(offset) + character + "q".repeat(character % 3);
                byte[] bytes = text.getBytes(UTF_8);
                String quoted = '"' + text + '"';
                boolean needsEscape =
                        !JsonOutput.format(json -> json.writeString(text)).equals(quoted);
                var buffer = new JsonBuffer();
                var output = new ByteArrayOutputStream();

                assertThat(buffer.tryAppendString(Arrays.copyOf(bytes, bytes.length + 7), 0, bytes.length))
                        .isEqualTo(!needsEscape);

                buffer.writeTo(output);
                assertThat(output.toString(UTF_8)).isEqualTo(needsEscape ? "" : quoted);
            }
        }
    }
}
