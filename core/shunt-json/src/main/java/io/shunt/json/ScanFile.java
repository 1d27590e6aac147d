package io.shunt.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Scan;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Pattern;

/** Reads a file of scans: JSON Lines, a JSON array, or an object {@code {"scans": [...]}}. */
public final class ScanFile {
    private static final int PREFIX_BYTES = 1024;
    private static final Pattern WRAPPER_START = Pattern.compile("\\uFEFF?\\s*\\{\\s*\"scans\"");

    private ScanFile() {}

    /** Closes {@code source}. Invalid content throws {@link ShuntException}. */
    public static List<Scan> readScans(InputStream source) throws IOException {
        InputStream buffered = new BufferedInputStream(source);
        buffered.mark(PREFIX_BYTES);
        boolean isWrapped = WRAPPER_START
                .matcher(new String(buffered.readNBytes(PREFIX_BYTES), UTF_8))
                .lookingAt();
        buffered.reset();
        if (isWrapped) {
            return JsonInput.readDocument(buffered, ScanFile::readWrapper);
        }
        return JsonInput.readSequence(
                        buffered, input -> input.isArray() ? readArray(input) : List.of(ScanJson.read(input)))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<Scan> readWrapper(JsonInput input) {
        input.beginObject();
        input.nextField();
        List<Scan> scans = readArray(input);
        if (input.nextField() != null) {
            throw input.createUnknownFieldError();
        }
        return scans;
    }

    private static List<Scan> readArray(JsonInput input) {
        return input.requireField("scans", input.readList(Integer.MAX_VALUE, ScanJson::read));
    }
}
