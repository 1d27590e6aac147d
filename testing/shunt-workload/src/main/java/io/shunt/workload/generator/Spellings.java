package io.shunt.workload.generator;

import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Writes names and codes as people do. Each spelling matches the same rules as its source. */
final class Spellings {
    private Spellings() {}

    /** Writes the name of a party rule in another letter case, with another legal form, and sometimes as a variant. */
    static String drawPartyName(String item, RandomGenerator random) {
        String name = Vocabulary.removeLegalForms(item).toLowerCase(Locale.ROOT);
        String spelling = switch (random.nextInt(12)) {
            case 0, 1, 2 -> Vocabulary.addDiacritics(name);
            case 3 -> name.replace('e', '\u0435').replace('o', '\u043E');
            case 4 -> name.charAt(0) + "\u200B" + name.substring(1);
            case 5 -> name.replace("&", "and").replaceFirst("(.*), (.*)", "$2 $1");
            case 6 -> name.replaceFirst("^(\\w+) (\\w+)$", "$2, $1");
            default -> name;
        };
        return Vocabulary.capitalize(spelling) + " " + Vocabulary.getLegalForm(random.nextInt(1 << 16));
    }

    /** Writes a code of at least 6 digits. Most values of {@code style} leave it as it is. */
    static String formatHsCode(String digits, int style) {
        return switch (style % 64) {
            case 21 -> digits.substring(0, 4) + "-" + digits.substring(4);
            case 42 -> "HS " + digits;
            case 62 ->
                digits.chars()
                        .mapToObj(digit -> Character.toString(digit - '0' + '０'))
                        .collect(Collectors.joining());
            default -> style % 4 == 3 ? digits.substring(0, 4) + "." + digits.substring(4) + ".00" : digits;
        };
    }
}
