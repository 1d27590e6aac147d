package io.shunt.rules;

import com.ibm.icu.text.Transliterator;
import java.util.List;
import java.util.stream.Stream;

/** Simplified and traditional Chinese. The transforms are slow, so a scan's letters pass through them only once each. */
final class HanVariants {
    private static final Transliterator TO_SIMPLIFIED = Transliterator.getInstance("Hant-Hans");
    private static final Transliterator TO_TRADITIONAL = Transliterator.getInstance("Hans-Hant");

    private HanVariants() {}

    static String simplifyText(String text) {
        return TO_SIMPLIFIED.transliterate(text);
    }

    /** Returns the spellings of a list item. In a few words, they differ by more than the form of each letter. */
    static List<String> getSpellings(String item) {
        return Stream.of(item, simplifyText(item), TO_TRADITIONAL.transliterate(item))
                .distinct()
                .toList();
    }
}
