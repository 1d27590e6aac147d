package io.shunt.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ShuntException;
import io.shunt.rules.RuleDiff;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each recall takes 2 s, as it can for a large change. */
class ImpactPreviewTest {
    private static final Instant START = Instant.parse("2027-01-08T12:00:00Z");

    private Instant now = START;
    private Instant purgedBefore = Instant.MIN;

    @Test
    void coversTheWholeRetentionWhileItHasFewScans() {
        assertThat(runPreview(List.of(START.plusSeconds(600), START.minusSeconds(300), START.minusSeconds(3_590))))
                .containsExactly("0 of 3 scans since 2027-01-08T11:00:00Z would change verdict");
    }

    @Test
    void namesTheSpanThatItDidNotCover() {
        assertThat(runPreview(Collections.nCopies(5_000, START.minusSeconds(3))))
                .containsExactly(
                        "0 of 5000 scans since 2027-01-08T11:59:56Z would change verdict",
                        "Not previewed: the stored scans from 2027-01-08T11:00:00Z to 2027-01-08T11:59:56Z");
    }

    @Test
    void coversTheStoredScansAfterAShorterRetentionHasPurgedEarlierOnes() {
        purgedBefore = START.minusSeconds(100);

        assertThat(runPreview(List.of(START.minusSeconds(3), START.minusSeconds(90))))
                .containsExactly("0 of 2 scans since 2027-01-08T11:00:00Z would change verdict");
    }

    private List<String> runPreview(List<Instant> scanTimes) {
        var output = new StringWriter();
        new ImpactPreview(
                        createRequest -> countScans(createRequest.apply(1L, Catalog.TIMEOUT), scanTimes),
                        Duration.ofHours(1),
                        () -> now)
                .print(RuleDiff.compute(List.of(), List.of()), new PrintWriter(output));
        return output.toString().lines().toList();
    }

    private QueryResult countScans(RecallRequest request, List<Instant> scanTimes) {
        now = now.plusSeconds(2);
        if (request.from() != null && request.from().isBefore(purgedBefore)) {
            throw new ShuntException(ErrorCode.OUTSIDE_RETENTION, "from is older than the retention");
        }
        long rowCount = scanTimes.stream()
                .filter(time -> request.from() == null || !time.isBefore(request.from()))
                .filter(time -> request.to() == null || time.isBefore(request.to()))
                .count();
        return new QueryResult("query", 1, rowCount, 0, Map.of(), Map.of(), List.of(), null);
    }
}
