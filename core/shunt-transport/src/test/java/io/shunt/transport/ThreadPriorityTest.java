package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPriorityTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void lowersOnlyTheCallingThread() throws Exception {
        int initialValue = readNiceValue();
        var lowered = new FutureTask<>(() -> {
            ThreadPriority.lowerCurrentThread();
            return readNiceValue();
        });

        Thread.ofPlatform().start(lowered);

        assertThat(lowered.get()).isEqualTo(Math.min(19, initialValue + 10));
        assertThat(readNiceValue()).isEqualTo(initialValue);
    }

    private static int readNiceValue() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
