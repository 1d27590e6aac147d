package io.shunt.cli.history;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.json.DecisionJson;
import io.shunt.json.JsonOutput;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/** Encodes a page of the feed as JSON Lines. That takes most of a consumer's CPU time, so the parts of a page are encoded in parallel. */
final class FeedLines {
    private static final int RECORDS_PER_PART = 256;
    private static final int EXPECTED_LINE_BYTES = 700;

    private FeedLines() {}

    /** Returns the results of {@code convert} for consecutive runs of whole lines in UTF-8. An empty page has none. */
    static <T> List<T> encodeParts(DecisionPage page, Function<byte[], T> convert) {
        List<Decision> decisions = page.decisions();
        int partCount = Math.max(Math.min(1, page.gaps().size()), Math.ceilDiv(decisions.size(), RECORDS_PER_PART));
        return IntStream.range(0, partCount)
                .parallel()
                .mapToObj(index -> encodeLines(
                        index == 0 ? page.gaps() : List.of(),
                        decisions.subList(
                                index * RECORDS_PER_PART, Math.min(decisions.size(), (index + 1) * RECORDS_PER_PART))))
                .map(convert)
                .toList();
    }

    private static byte[] encodeLines(List<DecisionHistory.Gap> gaps, List<Decision> decisions) {
        var lines = new ByteArrayOutputStream(EXPECTED_LINE_BYTES * decisions.size());
        try (JsonGenerator json = JsonOutput.createGenerator(lines)) {
            DecisionJson.writeLines(json, gaps, decisions);
        }
        return lines.toByteArray();
    }
}
