package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The logged decisions on one parcel.
 *
 * @param decisions oldest first
 * @param warnings the gap records and the damaged or missing lines and files, any of which can hide a decision
 */
public record DecisionSearch(List<DecisionRecord> decisions, List<String> warnings) {
    /** Reads every log file in {@code directories}, which coordinators may be writing. */
    public static DecisionSearch findByParcel(List<Path> directories, String parcel) throws IOException {
        // Latin-1 maps bytes to characters one to one, so lines are filtered without being decoded.
        String pattern = new String(
                ("\"parcel\":" + JsonOutput.format(json -> json.writeString(parcel))).getBytes(UTF_8), ISO_8859_1);
        DecisionSearch search = new DecisionSearch(new ArrayList<>(), new ArrayList<>());
        for (Path directory : directories) {
            LogReader.readRecords(directory, search.warnings::add, (line, matchingVersion) -> {
                if (line.contains(pattern)) {
                    search.decisions.add(JsonInput.readDocument(
                            new ByteArrayInputStream(line.getBytes(ISO_8859_1)),
                            input -> DecisionRecord.read(input, matchingVersion)));
                }
            });
        }
        search.decisions.sort(Comparator.comparing(DecisionRecord::at));
        return search;
    }
}
