package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Spells an item as a multi-byte decoder damages it, as "Lossy spellings" in docs/matching-specification.md defines. Such a field
 * can lack too many bytes for {@link LostBytes}, but still has the letters of that spelling.
 */
final class LossySpellings {
    /** The decoder of GBK replaces only single bytes of UTF-8. */
    private static final List<Charset> CHARSETS = Stream.of("windows-31j", "EUC-JP", "Big5", "x-windows-949")
            .map(Charset::forName)
            .toList();

    // The spelling of an alphabetic word has no word boundaries, so it would match inside unrelated words.
    private static final char FIRST_KANA = '\u3040';
    private static final char LAST_HANGUL = '\uD7FF';

    // Many names leave the same one or two letters.
    private static final int MIN_WHOLE_FIELD_LETTER_COUNT = 2;
    private static final int MIN_PHRASE_LETTER_COUNT = 3;

    private LossySpellings() {}

    static void forEachSpelling(String item, BiConsumer<String, NameScope> action) {
        if (item.chars().noneMatch(character -> character >= FIRST_KANA && character <= LAST_HANGUL)) {
            return;
        }
        for (Charset charset : CHARSETS) {
            String spelling = new String(item.getBytes(UTF_8), charset);
            long letterCount = spelling.chars()
                    .filter(character -> Character.getType(character) == Character.OTHER_LETTER)
                    .count();
            if (spelling.indexOf('\uFFFD') >= 0 && letterCount >= MIN_WHOLE_FIELD_LETTER_COUNT) {
                action.accept(
                        spelling, letterCount >= MIN_PHRASE_LETTER_COUNT ? NameScope.TOKENS : NameScope.WHOLE_NAME);
            }
        }
    }
}
