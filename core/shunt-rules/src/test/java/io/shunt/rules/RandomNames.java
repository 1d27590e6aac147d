package io.shunt.rules;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates pronounceable names. */
final class RandomNames {
    private final Random random;
    private int idCount;

    RandomNames(long seed) {
        random = new Random(seed);
    }

    String createId() {
        return "rule-" + idCount++;
    }

    String createName() {
        return createWords(random.nextInt(2, 4)) + pickText("|| Ltd| Trading| GmbH");
    }

    String createWords(int wordCount) {
        return Stream.generate(this::createWord).limit(wordCount).collect(Collectors.joining(" "));
    }

    /** Returns five or more letters. */
    String createWord() {
        var word = new StringBuilder(pickText("B|C|D|F|G|H|K|L|M|N|P|R|S|T|V|W|Z"));
        while (word.length() < 5) {
            word.append(pickText("a|a|e|e|i|o|o|u|ia|ou"))
                    .append(pickText("b|br|ch|d|g|k|l|ll|m|n|nt|r|rs|s|st|t|v|y|z"));
        }
        return word + pickText("|a|o|ek|in");
    }

    /** Returns one of the texts between the bars of {@code choices}. */
    String pickText(String choices) {
        String[] texts = choices.split("\\|", -1);
        return texts[random.nextInt(texts.length)];
    }
}
