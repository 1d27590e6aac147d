package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.DecisionCodec;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.wire.DecisionReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds one parcel's decisions in one log, oldest first. Not thread-safe. */
public final class DecisionSearch {
    /** A search ends after the block with which its findings pass this size. */
    static final int MAX_REPORT_BYTES = 256 << 10;

    private final DecisionReport.Builder report = DecisionReport.newBuilder();
    private final String pattern;
    private final Instant from;
    private final LogReader reader;
    private int reportBytes;
    private Duration maxDisorder = Duration.ZERO;

    /** With a null {@code from}, it searches the whole log. */
    DecisionSearch(String coordinator, Path directory, String parcel, @Nullable Instant from) throws IOException {
        report.setCoordinator(coordinator);
        // Latin-1 maps bytes to characters one to one, so lines are filtered without being decoded.
        this.pattern = new String(
                ("\"parcel\":" + JsonOutput.format(json -> json.writeString(parcel))).getBytes(UTF_8), ISO_8859_1);
        this.from = Objects.requireNonNullElse(from, Instant.MIN);
        this.reader = new LogReader(directory, new Collector());
        reader.skipFilesBefore(this.from);
    }

    /** Searches log directories on this machine, with no limit on time or size. Each path stands for its coordinator. */
    public static DecisionHistory findByParcel(List<Path> directories, String parcel, @Nullable Instant from)
            throws IOException {
        List<DecisionReport> reports = new ArrayList<>();
        for (Path directory : directories) {
            var search = new DecisionSearch(directory.toString(), directory, parcel, from);
            while (search.reader.readBlock()) {}
            reports.add(search.createReport().build());
        }
        return DecisionCodec.mergeReports(reports);
    }

    /** Reports that records of any time may be missing. */
    void addGap(String reason) {
        report.addGaps(DecisionCodec.encodeGap(null, null, reason));
    }

    /** Sets how much older than an earlier line a record can be. An unfinished search ends that much earlier. */
    void setMaxDisorder(Duration newMaxDisorder) {
        maxDisorder = newMaxDisorder;
    }

    /** Searches one more block, and returns all findings so far. */
    DecisionReport searchBlock() {
        if (!reader.readBlock()) {
            return createReport().setFinished(true).build();
        }
        boolean isFull = reportBytes > MAX_REPORT_BYTES;
        String reason = isFull ? "the findings reached their size limit" : "the search did not finish in time";
        Instant lastTime = reader.getLastTime();
        return createReport()
                .setFinished(isFull)
                .addGaps(DecisionCodec.encodeGap(
                        lastTime == null ? null : lastTime.minus(maxDisorder),
                        null,
                        reason + "; search again from the gap's start"))
                .build();
    }

    private DecisionReport.Builder createReport() {
        Instant firstTime = reader.getFirstTime();
        return firstTime == null
                ? report.clone()
                : report.clone().setFrom(ScanCodec.encodeTime(firstTime.isBefore(from) ? from : firstTime));
    }

    private final class Collector implements LogReader.Listener {
        @Override
        public void onRecord(String line, int matchingVersion) {
            if (!line.contains(pattern)) {
                return;
            }
            Decision decision = JsonInput.readDocument(
                    new ByteArrayInputStream(line.getBytes(ISO_8859_1)),
                    input -> RecordDecoder.readDecision(input, report.getCoordinator(), matchingVersion));
            if (!decision.at().isBefore(from)) {
                DecisionReport.Entry entry = DecisionCodec.encode(decision);
                report.addEntries(entry);
                reportBytes += entry.getSerializedSize();
            }
        }

        @Override
        public void onGap(@Nullable Instant gapFrom, @Nullable Instant gapTo, String reason) {
            if (gapTo == null || !gapTo.isBefore(from)) {
                DecisionReport.Gap gap = DecisionCodec.encodeGap(gapFrom, gapTo, reason);
                report.addGaps(gap);
                reportBytes += gap.getSerializedSize();
            }
        }
    }
}
