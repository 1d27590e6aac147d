package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TrigramFilterTest {
    private final Random random = new Random(1);

    @Test
    void acceptsEveryTextThatContainsAPhrase() {
        int containingCount = 0;
        int rejectedCount = 0;
        for (int round = 0; round < 300; round++) {
            List<String> phrases = new ArrayList<>();
            var filter = new TrigramFilter();
            for (int remainingCount = 1 + random.nextInt(round % 10 == 0 ? 80 : 3);
                    remainingCount > 0;
                    remainingCount--) {
                String phrase = NormalizedText.createReadings("a" + drawText(6) + "n")[0].toString();
                phrases.add(phrase);
                filter.addPhrase(phrase, 0, phrase.length());
            }
            for (int index = 0; index < 200; index++) {
                String phrase = phrases.get(random.nextInt(phrases.size()));
                int split = random.nextInt(phrase.length());
                String text = switch (random.nextInt(3)) {
                    case 0 -> drawText(12);
                    case 1 -> phrase.substring(split) + ", " + phrase.substring(0, split);
                    default -> drawText(3) + phrase.substring(0, split) + drawText(1) + phrase.substring(split);
                };
                NormalizedText reading = NormalizedText.createReadings(text)[0];
                boolean contains = phrases.stream()
                        .anyMatch(other -> reading.contains(other, 0, other.length())
                                || reading.containsInverted(other, 0, other.length()));
                boolean mayOccur = mayOccur(filter, text);
                assertThat(mayOccur || !contains).as("%s in %s", phrases, text).isTrue();
                containingCount += contains ? 1 : 0;
                rejectedCount += mayOccur ? 0 : 1;
            }
        }
        assertThat(containingCount).isGreaterThan(3_000);
        assertThat(rejectedCount).isGreaterThan(3_000);
    }

    @Test
    void rejectsTextThatHasOnlyACommonTokenOfAPhrase() {
        var filter = new TrigramFilter();
        filter.addPhrase("velmatek trading", 0, 16);

        assertThat(mayOccur(filter, "Dover Trading Co., Ltd")).isFalse();
        assertThat(mayOccur(filter, "TRADING, Vel-matek")).isTrue();
    }

    private String drawText(int maxLength) {
        String alphabet = "aanndAND77  -.,_&é";
        var text = new StringBuilder();
        random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .forEach(index -> text.append(alphabet.charAt(index)));
        return text.toString();
    }

    private static boolean mayOccur(TrigramFilter filter, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return filter.mayOccur(bytes, 0, bytes.length);
    }
}
