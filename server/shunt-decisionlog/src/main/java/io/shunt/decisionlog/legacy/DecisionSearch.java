package io.shunt.decisionlog.legacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Decision;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds one parcel's decisions in one log, oldest first. Not thread-safe. */
public final class DecisionSearch {
    /** A search keeps the earliest findings up to this size, and ends after as many bytes of gaps. */
    static final int MAX_REPORT_BYTES = 256 << 10;

    /** A search continues by time. Past this many findings with one time, each further such group is a nanosecond later. */
    private static final int MAX_FINDINGS_PER_TIME = 100;

    private static final int UNLIMITED_LINE_BYTES = 1 << 30;

    private final DecisionReport.Builder report = DecisionReport.newBuilder();
    private final String pattern;
    private final Instant from;
    private final LogReader reader;
    private final Path directory;
    private boolean hasReadAll;
    private final NavigableMap<Instant, List<DecisionReport.Entry>> entriesByTime = new TreeMap<>();
    private long maxEntryBytes = MAX_REPORT_BYTES;
    /** The findings of one time are kept together, so they can exceed {@link #maxEntryBytes}, but not this. */
    private long availableBytes = Long.MAX_VALUE;

    private long entryBytes;
    private long gapBytes;

    /** The time of the earliest finding that did not fit. */
    private Instant omittedFrom = Instant.MAX;

    /** With a null {@code from}, it searches the whole log. */
    DecisionSearch(String coordinator, Path directory, String parcel, @Nullable Instant from) throws IOException {
        this(coordinator, directory, parcel, from, new LogReader.Shared(UNLIMITED_LINE_BYTES, new HashMap<>()));
    }

    DecisionSearch(String coordinator, Path directory, String parcel, @Nullable Instant from, LogReader.Shared shared)
            throws IOException {
        report.setCoordinator(coordinator);
        // Latin-1 maps bytes to characters one to one, so lines are filtered without being decoded.
        this.pattern = new String(
                ("\"parcel\":" + JsonOutput.format(json -> json.writeString(parcel))).getBytes(UTF_8), ISO_8859_1);
        this.from = Objects.requireNonNullElse(from, Instant.MIN);
        this.reader = new LogReader(directory, shared, new Collector());
        this.directory = directory;
        reader.reportLaterDeletedRecords();
        reader.skipRecordsBefore(this.from.truncatedTo(ChronoUnit.MILLIS));
    }

    /** Searches a log directory on this machine, with no limit on time or size. Its path stands for its coordinator. */
    public static DecisionReport searchDirectory(Path directory, String parcel, @Nullable Instant from)
            throws IOException {
        var search = new DecisionSearch(directory.toString(), directory, parcel, from);
        search.maxEntryBytes = Long.MAX_VALUE;
        while (search.readBlock()) {}
        return search.createReport().build();
    }

    /** Returns whether more blocks follow. No later run has written a gap for the last one, so the log's end is checked here. */
    private boolean readBlock() throws IOException {
        if (hasReadAll || reader.readBlock()) {
            return !hasReadAll;
        }
        hasReadAll = true;
        if (reader.getFirstTime() != null && (!reader.endsWithStop() || LogFiles.hasUnloggedRun(directory))) {
            report.addGaps(DecisionCodec.encodeGap(
                    reader.getLastTime(),
                    null,
                    "the last run has no stop record, so it crashed, could not write or is still running"));
        } else if (reader.getFirstTime() != null && LogFiles.lacksLastFile(directory)) {
            report.addGaps(DecisionCodec.encodeGap(reader.getLastTime(), null, "the newest files were deleted"));
        }
        return false;
    }

    /** Returns the size of the findings so far. */
    long getEntryBytes() {
        return entryBytes;
    }

    /** Never takes away the memory of earlier findings. */
    void setAvailableBytes(long byteCount) {
        availableBytes = Math.max(Math.max(MAX_REPORT_BYTES, entryBytes), byteCount);
    }

    /** Returns whether reading on would let later searches of a log of format 2 name a time to continue from. */
    boolean lacksEarliestTimes() {
        return reader.lacksEarliestTimes();
    }

    /** Searches one more block, and returns all findings so far. */
    DecisionReport searchBlock() throws IOException {
        Instant unreadFrom = readBlock() ? reader.getUnreadFrom() : Instant.MAX;
        if (from.isAfter(Objects.requireNonNullElse(unreadFrom, Instant.MIN))) {
            unreadFrom = from;
        }
        boolean isComplete = unreadFrom != null && !unreadFrom.isBefore(omittedFrom);
        DecisionReport.Builder findings = createReport().setFinished(isComplete || gapBytes > MAX_REPORT_BYTES);
        if (!isComplete || omittedFrom.isBefore(Instant.MAX)) {
            String reason = findings.getFinished()
                    ? "the findings reached their size limit"
                    : "the search did not finish in time";
            findings.addGaps(DecisionCodec.encodeGap(
                    isComplete ? omittedFrom : unreadFrom, null, reason + "; search again from the gap's start"));
        }
        return findings.build();
    }

    private DecisionReport.Builder createReport() {
        DecisionReport.Builder findings = report.clone();
        entriesByTime.values().forEach(findings::addAllEntries);
        Instant firstTime = reader.getFirstTime();
        return firstTime == null
                ? findings
                : findings.setFrom(ScanCodec.encodeTime(firstTime.isBefore(from) ? from : firstTime));
    }

    private void addEntry(Instant time, DecisionReport.Entry entry) {
        entriesByTime.computeIfAbsent(time, _ -> new ArrayList<>()).add(entry);
        entryBytes += entry.getSerializedSize();
        while (entryBytes > maxEntryBytes && entriesByTime.size() > 1) {
            omittedFrom = entriesByTime.lastKey();
            entriesByTime.pollLastEntry().getValue().forEach(omitted -> entryBytes -= omitted.getSerializedSize());
        }
    }

    private final class Collector implements LogReader.Listener {
        private Instant previousTime = Instant.MIN;
        private int sameTimeCount;

        @Override
        public void onRecord(String line, int matchingVersion) {
            if (!line.contains(pattern)) {
                return;
            }
            Decision decision =
                    RecordDecoder.parseDecision(line.getBytes(ISO_8859_1), report.getCoordinator(), matchingVersion);
            sameTimeCount = decision.at().equals(previousTime) ? sameTimeCount + 1 : 0;
            previousTime = decision.at();
            Instant time = decision.at().plusNanos(sameTimeCount / MAX_FINDINGS_PER_TIME);
            if (!time.isBefore(from) && time.isBefore(omittedFrom)) {
                addEntry(
                        time,
                        DecisionCodec.encode(decision).toBuilder()
                                .setAt(ScanCodec.encodeTime(time))
                                .build());
                if (entryBytes > availableBytes) {
                    // Only findings of this time are left.
                    List<DecisionReport.Entry> entries =
                            entriesByTime.firstEntry().getValue();
                    entryBytes -= entries.removeLast().getSerializedSize();
                    entriesByTime.values().removeIf(List::isEmpty);
                    addRecordGap(time, line.length());
                }
            }
        }

        @Override
        public void onLongRecord(String tail, @Nullable Instant time, long length) {
            if (tail.contains(pattern)) {
                addRecordGap(time, length);
            }
        }

        private void addRecordGap(@Nullable Instant time, long length) {
            onGap(
                    time,
                    time,
                    "a record of this parcel has %d bytes, which exceeds the free memory for searches; repeat the search later, or read the files with --log"
                            .formatted(length));
        }

        @Override
        public void onGap(@Nullable Instant gapFrom, @Nullable Instant gapTo, String reason) {
            if (gapTo == null || !gapTo.isBefore(from)) {
                DecisionGap gap = DecisionCodec.encodeGap(gapFrom, gapTo, reason);
                report.addGaps(gap);
                gapBytes += gap.getSerializedSize();
            }
        }
    }
}
