package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.ShuntException;
import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The logged decisions on one parcel.
 *
 * @param decisions oldest first
 * @param warnings the gap records and damaged lines, any of which can hide a decision
 */
public record DecisionSearch(List<DecisionRecord> decisions, List<String> warnings) {
    /** Reads every log file in {@code directories}, which coordinators may be writing. */
    public static DecisionSearch findByParcel(List<Path> directories, String parcel) throws IOException {
        // Latin-1 maps bytes to characters one to one, so lines are filtered without being decoded.
        String pattern = new String(
                ("\"parcel\":" + JsonOutput.format(json -> json.writeString(parcel))).getBytes(UTF_8), ISO_8859_1);
        DecisionSearch search = new DecisionSearch(new ArrayList<>(), new ArrayList<>());
        for (Path directory : directories) {
            for (Path file : LogFiles.list(directory)) {
                try {
                    search.searchFile(file, pattern);
                } catch (NoSuchFileException _) {
                    // Rotation deleted the file after it was listed.
                }
            }
        }
        search.decisions.sort(Comparator.comparing(DecisionRecord::at));
        return search;
    }

    private void searchFile(Path file, String pattern) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                if (line.startsWith("{\"type\":\"gap\"")) {
                    warnings.add(file + ":" + lineNumber + ": " + line);
                } else if (line.startsWith("{\"type\":\"header\"")
                        && !line.contains("\"format\":" + RecordEncoder.FORMAT + ",")) {
                    warnings.add(file + ": unsupported header " + line + ", expected format=" + RecordEncoder.FORMAT);
                    return;
                } else if (line.contains(pattern)) {
                    try {
                        decisions.add(JsonInput.readDocument(
                                new ByteArrayInputStream(line.getBytes(ISO_8859_1)), DecisionRecord::read));
                    } catch (ShuntException e) {
                        warnings.add(file + ":" + lineNumber + ": " + e.getMessage());
                    }
                }
            }
        }
    }
}
