package io.shunt.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBackedValueTest {
    private long nowNanos;
    private int loadCount;
    private boolean isReadable = true;

    @Test
    void repeatsAFailedLoadOnceASecondAlthoughTheFileIsUnchanged(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("certificate"), "old");
        var value = new FileBackedValue<>(List.of(file), this::loadValue, () -> nowNanos);
        Files.writeString(file, "renewed");
        isReadable = false;
        assertThat(value.get()).isEqualTo(1);

        isReadable = true;
        assertThat(value.get()).isEqualTo(1);
        nowNanos += SECONDS.toNanos(1);
        assertThat(value.get()).isEqualTo(2);
        nowNanos += SECONDS.toNanos(1);
        assertThat(value.get()).isEqualTo(2);
    }

    private int loadValue() {
        if (!isReadable) {
            throw new IllegalStateException("permission denied");
        }
        return ++loadCount;
    }
}
