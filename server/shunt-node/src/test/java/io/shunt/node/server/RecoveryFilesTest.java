package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RecoveryFilesTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Test
    @Timeout(60)
    void ignoresTheResultOfAnEarlierRequestAndRefusesAConcurrentOne(@TempDir Path dataDirectory) throws Exception {
        Path directory = Files.createDirectory(dataDirectory.resolve("catalog"));
        Path requestFile = directory.resolve("recover.request");
        Path resultFile = directory.resolve("recover.result");
        var files = new RecoveryFiles(dataDirectory);
        RecoveryRequest request = RecoveryRequest.getDefaultInstance();

        try (var executor = Executors.newSingleThreadExecutor()) {
            Future<RecoveryResult> result = executor.submit(() -> files.sendRequest(request, TIMEOUT, TIMEOUT));
            waitUntil(() -> Files.exists(requestFile));
            DurableFiles.replace(resultFile, encodeResult(1));
            waitUntil(() -> Files.notExists(resultFile));
            assertThatThrownBy(() -> files.sendRequest(request, Duration.ZERO, Duration.ZERO))
                    .hasMessageContaining("another shunt catalog recover");

            Files.delete(requestFile);
            DurableFiles.replace(resultFile, encodeResult(2));

            assertThat(result.get().getGenerationNumber()).isEqualTo(2);
        }
    }

    private static byte[] encodeResult(long generationNumber) {
        return RecoveryResult.newBuilder()
                .setGenerationNumber(generationNumber)
                .build()
                .toByteArray();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
