package io.shunt.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Tells which codes of the Harmonized System exist, and so whether groups of digits are one code or several. A subheading
 * that the table lacks can only add a match or a refusal. A new edition changes verdicts, so it needs a new matching version.
 */
public final class HsNomenclature {
    private static final int HEADING_LENGTH = 4;
    private static final BitSet SUBHEADINGS = new BitSet();
    private static final int[] LAST_HEADING_BY_CHAPTER = new int[100];

    static {
        try (InputStream table = requireNonNull(HsNomenclature.class.getResourceAsStream("hs-subheadings.txt"))) {
            new String(table.readAllBytes(), US_ASCII)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .flatMap(line -> Stream.of(line.split(" ")))
                    .forEach(HsNomenclature::addHeading);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private HsNomenclature() {}

    private static void addHeading(String entry) {
        int heading = Integer.parseInt(entry, 0, HEADING_LENGTH, 10);
        LAST_HEADING_BY_CHAPTER[heading / 100] = heading % 100;
        for (int index = HEADING_LENGTH + 1; index < entry.length(); index += 2) {
            SUBHEADINGS.set(100 * heading + Integer.parseInt(entry, index, index + 2, 10));
        }
    }

    /** {@code code} is the value of two digits. */
    public static boolean isChapter(int code) {
        return LAST_HEADING_BY_CHAPTER[code] > 0;
    }

    /** {@code code} is the value of four digits. A vacant number inside a chapter counts, because earlier editions used it. */
    public static boolean isHeading(int code) {
        return code % 100 > 0 && code % 100 <= LAST_HEADING_BY_CHAPTER[code / 100];
    }

    /** {@code code} is the value of six digits. */
    public static boolean isSubheading(int code) {
        return SUBHEADINGS.get(code);
    }
}
