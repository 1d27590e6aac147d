package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.FeedCursor;
import io.shunt.protocol.wire.FeedRequest;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedCursorsTest {
    /** The HTTP server accepts a request line of 192 KiB for the feed, and proxies often one of 4 KiB. */
    @ParameterizedTest
    @CsvSource({"4096, true, 190000", "400, false, 3800"})
    void cursorOfManyGroupsIsShortAndKeepsEveryEntry(int groupCount, boolean hasAllMaps, int maxLength) {
        var random = new Random(1);
        LongSupplier times = () -> 1_800_000_000_000_000_000L + random.nextLong(SECONDS.toNanos(3_600));
        FeedCursor.Builder builder =
                FeedCursor.newBuilder().setGroupsKnownThroughNanos(7).addReportedGapChecksums(-1);
        for (int groupId = 0; groupId < groupCount; groupId++) {
            builder.putPositionNanosByGroupId(groupId, times.getAsLong());
            if (hasAllMaps) {
                builder.putFutureNanosByGroupId(groupId, times.getAsLong())
                        .putGenerationByGroupId(groupId, NANOSECONDS.toMillis(times.getAsLong()))
                        .putAcceptedLossNanosByGroupId(groupId, times.getAsLong())
                        .putFutureRowsLoadedNanosByGroupId(groupId, times.getAsLong());
            }
        }
        FeedCursor cursor = builder.build();

        assertThat(FeedCursors.encode(cursor, /* mayPack= */ true).length()).isLessThan(maxLength);
        for (boolean mayPack : new boolean[] {false, true}) {
            assertThat(FeedCursors.decode(FeedRequest.newBuilder()
                            .setCursor(FeedCursors.encode(cursor, mayPack))
                            .build()))
                    .isEqualTo(cursor);
        }
    }
}
