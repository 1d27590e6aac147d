package io.shunt.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Conditions;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.ParcelHash;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.OfflineTable;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ScanGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generated scans of one replica group, with a record for each. They end 15 minutes before the present. */
final class StoredHistory {
    static final int SCANS_PER_SECOND = 400;

    /** With their records, they are about the 64 MiB that a replica compacts into one table. */
    private static final int SCANS_PER_TABLE = 170_000;

    private static final int SECONDS_PER_TABLE = SCANS_PER_TABLE / SCANS_PER_SECOND;
    private static final int SCANS_PER_SCREEN = 2;

    final ScanGenerator generator;
    final Instant startTime;
    private final int tableCount;

    StoredHistory(Workload workload, long minScanCount) {
        tableCount = Math.toIntExact(Math.ceilDiv(minScanCount, SCANS_PER_TABLE));
        startTime = Instant.ofEpochSecond(Instant.now().getEpochSecond() - 900 - (long) tableCount * SECONDS_PER_TABLE);
        generator = new ScanGenerator(workload, startTime);
    }

    long getScanCount() {
        return (long) tableCount * SCANS_PER_TABLE;
    }

    Scan createScan(long scanIndex) {
        int stream = new SplittableRandom(scanIndex / SCANS_PER_SCREEN)
                .nextInt(generator.getWorkload().scans().streamCount());
        return generator.createScan(generator.getScanId(stream, scanIndex * (SECONDS.toNanos(1) / SCANS_PER_SECOND)));
    }

    /** Writes the tables to the first of {@code scanDirectories}, and links them into the others. */
    void writeTables(List<Path> scanDirectories) throws IOException {
        Path firstDirectory = scanDirectories.getFirst();
        IntStream.rangeClosed(1, tableCount).parallel().forEach(number -> writeTable(firstDirectory, number));
        for (Path directory : scanDirectories.subList(1, scanDirectories.size())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(firstDirectory, "*.table")) {
                for (Path file : files) {
                    Files.createLink(directory.resolve(file.getFileName()), file);
                }
            }
        }
    }

    private void writeTable(Path directory, int number) {
        var random = new SplittableRandom(number);
        var rows = new RowBuffer(72 << 20);
        long endIndex = (long) number * SCANS_PER_TABLE;
        for (long index = endIndex - SCANS_PER_TABLE; index < endIndex; index += SCANS_PER_SCREEN) {
            appendScreen(index, random, rows);
        }
        long originSecond = startTime.getEpochSecond();
        try {
            OfflineTable.writeTable(
                    new FileDisk(directory),
                    number,
                    rows,
                    originSecond,
                    originSecond + (long) number * SECONDS_PER_TABLE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The records have the size of real ones, but random verdicts. */
    private void appendScreen(long firstScanIndex, SplittableRandom random, RowBuffer rows) {
        QueryDecisions.Builder query = QueryDecisions.newBuilder()
                .setType(QueryDecisions.Type.SCREEN)
                .setQueryId(random.nextLong())
                .setRuleVersion(1)
                .setMatchingVersion(1)
                .setScorerDigest(startTime.getEpochSecond())
                .addScorerNames(Conditions.DEFAULT_SCORER);
        int[] parcelHashes = new int[SCANS_PER_SCREEN];
        Instant time = startTime;
        for (int index = 0; index < SCANS_PER_SCREEN; index++) {
            Scan scan = createScan(firstScanIndex + index);
            EncodedScan encoded = EncodedScan.of(scan);
            Rows.encode(encoded, 0, generator.getStations().indexOf(scan.station()), rows);
            query.addRowsBuilder()
                    .setScan(encoded.payload())
                    .addScores(random.nextInt(1_000))
                    .addAllRuleIds(random.nextInt(100) == 0 ? List.of("party-" + random.nextInt(20_000)) : List.of());
            parcelHashes[index] = ParcelHash.hashParcel(scan.parcel());
            time = scan.scannedAt();
        }
        ByteString payload = DecisionRows.encodeHeader(List.of(parcelHashes))
                .concat(DecisionBatch.newBuilder()
                        .setCoordinator("coordinator-0")
                        .addQueries(query.setAtMillis(time.toEpochMilli()))
                        .build()
                        .toByteString());
        var key = new RowKey(random.nextLong(), random.nextLong(1, Long.MAX_VALUE));
        Rows.encode(new EncodedScan("", time, key, payload), 0, 0, rows);
    }
}
