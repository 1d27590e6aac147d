package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketsTest {
    @ParameterizedTest
    @CsvSource({"1, 4096, 1", "2, 4096, 8", "8, 96, 1"})
    void usesLargeChunksOnlyWithSeveralProcessorsAndEnoughMemory(int processorCount, long heapMib, int chunkMib) {
        assertThat(Sockets.createAllocator(processorCount, heapMib << 20)
                        .metric()
                        .chunkSize())
                .isEqualTo(chunkMib << 20);
    }
}
