package io.shunt.decisionlog.legacy;

import io.shunt.protocol.file.MarkerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The numbered files of a log. */
public final class LogFiles {
    /** The log's directory in a coordinator's data directory. */
    public static final String DIRECTORY_NAME = "decisions";

    private static final String PREFIX = "decisions-";
    private static final String SUFFIX = ".jsonl";

    private LogFiles() {}

    /** Returns the log's files, oldest first. */
    static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(PREFIX + "\\d{10}\\" + SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    static long parseSequenceNumber(Path file) {
        String name = file.getFileName().toString();
        return Long.parseLong(name, PREFIX.length(), name.length() - SUFFIX.length(), 10);
    }

    /** Returns whether the file with the last run's stop record was deleted. A marker beside the directory has its number. */
    static boolean lacksLastFile(Path directory) throws IOException {
        Path path = directory.toAbsolutePath().normalize();
        var marker = new MarkerFile(path.resolveSibling("."), path.getFileName() + ".last-");
        String digits = Files.isReadable(marker.directory()) ? marker.readValue() : null;
        long lastNumber = digits != null && digits.matches("\\d{1,10}") ? Long.parseLong(digits) : -1;
        return list(directory).stream().allMatch(file -> parseSequenceNumber(file) < lastNumber);
    }

    /** Returns whether a run after the last stop record crashed or wrote no file, which left a marker beside the directory. */
    static boolean hasUnloggedRun(Path directory) {
        return Files.exists(Path.of(directory.toAbsolutePath().normalize() + ".unlogged"));
    }
}
