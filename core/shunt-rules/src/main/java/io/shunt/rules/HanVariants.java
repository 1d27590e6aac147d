package io.shunt.rules;

import com.ibm.icu.text.Transliterator;
import java.util.List;
import java.util.stream.Stream;

/** Simplified and traditional Chinese. The transforms are slow to load and to run, so only list items pass through them. */
final class HanVariants {
    private static final Transliterator TO_SIMPLIFIED = Transliterator.getInstance("Hant-Hans");
    private static final Transliterator TO_TRADITIONAL = Transliterator.getInstance("Hans-Hant");

    private HanVariants() {}

    static List<String> getSpellings(String item) {
        return Stream.of(item, TO_SIMPLIFIED.transliterate(item), TO_TRADITIONAL.transliterate(item))
                .distinct()
                .toList();
    }
}
