package io.shunt.decisionlog;

import io.shunt.api.DecisionHistory;
import io.shunt.decisionlog.history.ParcelLookup;
import io.shunt.decisionlog.legacy.DecisionSearch;
import io.shunt.decisionlog.legacy.LogFiles;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.ParcelQuery;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.store.OfflineLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches the directories of stopped or removed nodes on this machine. Each path stands for its node. */
public final class OfflineSearch {
    private OfflineSearch() {}

    /** Each of {@code directories} is the data directory of a coordinator or an intake node, or the log directory of a release before 0.4.0. */
    public static DecisionHistory findByParcel(List<Path> directories, String parcel, @Nullable Instant from)
            throws IOException {
        List<DecisionReport> reports = new ArrayList<>();
        for (Path directory : directories) {
            if (Files.isDirectory(directory.resolve("scans"))) {
                reports.add(searchSegments(directory, parcel, from));
                continue;
            }
            boolean hasSpool = Files.isDirectory(directory.resolve(SpoolDirectory.NAME));
            if (hasSpool) {
                reports.add(searchSpool(directory, parcel));
            }
            Path logDirectory = directory.resolve(LogFiles.DIRECTORY_NAME);
            if (Files.isDirectory(logDirectory) || !hasSpool) {
                reports.add(DecisionSearch.searchDirectory(
                        Files.isDirectory(logDirectory) ? logDirectory : directory, parcel, from));
            }
        }
        return DecisionCodec.mergeReports(reports, from);
    }

    private static DecisionReport searchSpool(Path directory, String parcel) throws IOException {
        DecisionReport.Builder report = DecisionCodec.createEmptyReport(
                directory.toString(),
                "the spool lacks the records that a replica group has confirmed; search the cluster or an intake node's directory for those");
        SpoolDirectory.readFrames(
                directory,
                frame ->
                        report.addBatches(DecisionBatches.selectParcel(DecisionBatches.parse(frame), parcel).toBuilder()
                                .setCoordinator(directory.toString())
                                .build()
                                .toByteString()));
        return report.build();
    }

    private static DecisionReport searchSegments(Path directory, String parcel, @Nullable Instant from)
            throws IOException {
        ParcelQuery.Builder query = ParcelQuery.newBuilder().setParcel(parcel);
        if (from != null) {
            query.setFrom(ScanCodec.encodeTime(from));
        }
        HistoryPage page = OfflineLookup.findRecords(new FileDisk(directory.resolve("scans")), query.build());
        DecisionReport.Builder report = DecisionCodec.createEmptyReport(
                directory.toString(), "one replica can lack records; search a read quorum of each replica group");
        page.getRowsList().forEach(row -> report.addBatches(row.getBatch()));
        if (page.getToNanos() != Long.MAX_VALUE) {
            report.addGaps(ParcelLookup.createSizeGap(page.getToNanos()));
        }
        return report.build();
    }
}
