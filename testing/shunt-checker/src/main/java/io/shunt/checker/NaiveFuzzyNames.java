package io.shunt.checker;

import io.shunt.checker.PartyPattern.Scope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Implements "Fuzzy names" of docs/matching-specification.md, by trying every edit. */
final class NaiveFuzzyNames {
    private NaiveFuzzyNames() {}

    /** Returns what {@code match: fuzzy} adds for a reading of an item. */
    static Stream<PartyPattern> listPatterns(Text reading, int version) {
        List<PartyPattern> patterns = new ArrayList<>();
        PartyName.expandCoreVariants(reading)
                .forEach(variant -> patterns.add(new PartyPattern(
                        variant, version >= 6 && variant.getLength() >= 12 ? Scope.EDITED_SHORT_WORD : Scope.EDITED)));
        Stream.concat(PartyName.expandCoreVariants(reading), PartyName.expandCoresWithForms(reading))
                .filter(variant -> version >= 6 && variant.getLength() >= 5)
                .forEach(variant -> patterns.add(new PartyPattern(variant, Scope.UNSPACED)));
        List<Text> words = reading.splitAtHardGaps();
        if (words.size() <= 6
                && words.stream().noneMatch(word -> isListed(word, WordLists.ORGANIZATION_WORDS))
                && reading.characters().chars().noneMatch(Character::isDigit)
                && !PartyName.hasCommonFormOrConjunction(reading, version)) {
            if (reading.hasComma()) {
                List<Text> sections = reading.splitAtCommas();
                addInvertedForms(
                        sections.get(1).splitAtHardGaps(), sections.getFirst().splitAtHardGaps(), version, patterns);
            } else {
                addForms(words, version, patterns);
            }
        }
        return patterns.stream();
    }

    static boolean hasEdited(Text field, Text name, int minLength) {
        int[] boundaries = name.boundaries().stream().toArray();
        return listOrders(field)
                .anyMatch(order -> IntStream.range(1, boundaries.length)
                        .filter(index -> name.characters()
                                .substring(boundaries[index - 1], boundaries[index])
                                .matches("[^0-9\\x{10000}-\\x{10FFFF}]{" + minLength + ",}"))
                        .anyMatch(index -> hasEditedToken(order, name, boundaries[index - 1], boundaries[index])));
    }

    static boolean hasUnspaced(Text field, Text name) {
        return listOrders(field)
                .anyMatch(order -> order.boundaries().stream()
                        .anyMatch(start -> order.characters().startsWith(name.characters(), start)
                                && order.boundaries().get(start + name.getLength())));
    }

    static boolean hasSplit(Text field, Text name, int innerCount) {
        List<String> head = name.splitAtHardGaps().getFirst().listTokens();
        List<String> tail = name.splitAtHardGaps().getLast().listTokens();
        int count = head.size() + innerCount + tail.size();
        return listOrders(field)
                .map(Text::listTokens)
                .anyMatch(tokens -> IntStream.rangeClosed(count, tokens.size())
                        .mapToObj(end -> tokens.subList(end - count, end))
                        .anyMatch(run -> run.subList(0, head.size()).equals(head)
                                && run.subList(count - tail.size(), count).equals(tail)));
    }

    private static Stream<Text> listOrders(Text field) {
        return field.hasComma() ? Stream.of(field, PartyName.invertAtComma(field)) : Stream.of(field);
    }

    private static boolean hasEditedToken(Text field, Text name, int start, int end) {
        String before = name.characters().substring(0, start);
        String after = name.characters().substring(end);
        String token = name.characters().substring(start, end);
        return field.boundaries().stream()
                .filter(offset -> field.characters().startsWith(before, offset))
                .anyMatch(offset -> IntStream.rangeClosed(token.length() - 1, token.length() + 1)
                        .filter(length -> field.characters().startsWith(after, offset + start + length))
                        .mapToObj(length -> field.characters().substring(offset + start, offset + start + length))
                        .anyMatch(edited -> isWithinOneEdit(token, edited)
                                && field.hasAt(replaceToken(name, start, end, edited), offset)));
    }

    /** Computes the Damerau-Levenshtein distance. */
    private static boolean isWithinOneEdit(String left, String right) {
        int[][] distances = new int[left.length() + 1][right.length() + 1];
        for (int row = 0; row <= left.length(); row++) {
            for (int column = 0; column <= right.length(); column++) {
                int distance = Math.max(row, column);
                if (row > 0 && column > 0) {
                    int substitutionCost = left.charAt(row - 1) == right.charAt(column - 1) ? 0 : 1;
                    distance = Math.min(
                            distances[row - 1][column - 1] + substitutionCost,
                            1 + Math.min(distances[row - 1][column], distances[row][column - 1]));
                }
                if (row > 1
                        && column > 1
                        && left.charAt(row - 1) == right.charAt(column - 2)
                        && left.charAt(row - 2) == right.charAt(column - 1)) {
                    distance = Math.min(distance, distances[row - 2][column - 2] + 1);
                }
                distances[row][column] = distance;
            }
        }
        return distances[left.length()][right.length()] <= 1;
    }

    /** The result has only the offsets that a comparison reads. */
    private static Text replaceToken(Text name, int start, int end, String token) {
        int shift = token.length() - (end - start);
        var boundaries = new BitSet();
        var hardGaps = new BitSet();
        name.boundaries().stream().forEach(offset -> boundaries.set(offset < end ? offset : offset + shift));
        name.hardGaps().stream().forEach(offset -> hardGaps.set(offset < end ? offset : offset + shift));
        String characters = name.characters().substring(0, start)
                + token
                + name.characters().substring(end);
        return new Text(characters, boundaries, hardGaps, new BitSet(), new BitSet(), new BitSet());
    }

    private static void addInvertedForms(
            List<Text> given, List<Text> family, int version, List<PartyPattern> patterns) {
        addForms(Stream.concat(given.stream(), family.stream()).toList(), version, patterns);
        for (int givenCount : List.of(1, given.size())) {
            for (int familyCount : List.of(Math.max(1, family.size() - 1), family.size())) {
                if (!isParticle(given.get(givenCount - 1)) && !isParticle(family.get(familyCount - 1))) {
                    patterns.add(join(Scope.TOKENS, given.subList(0, givenCount), family.subList(0, familyCount)));
                    patterns.add(join(Scope.TOKENS, family.subList(0, familyCount), given.subList(0, givenCount)));
                }
            }
        }
    }

    private static void addForms(List<Text> words, int version, List<PartyPattern> patterns) {
        int last = words.size() - 1;
        if (version >= 6 && last >= 1) {
            addFurtherForms(words, patterns);
        }
        if (last == 1 && words.stream().allMatch(word -> word.countTokens() == 1)) {
            patterns.add(join(Scope.SPLIT, words, List.of()));
        }
        for (int omitted = 1; omitted < last; omitted++) {
            if (!isParticle(words.get(omitted - 1))) {
                patterns.add(join(Scope.TOKENS, words.subList(0, omitted), words.subList(omitted + 1, last + 1)));
                patterns.add(join(Scope.TOKENS, words.subList(0, omitted), List.of(words.get(last))));
            }
        }
        if (last >= 2 && !isParticle(words.get(last - 1))) {
            patterns.add(join(Scope.WHOLE_NAME, words.subList(0, last), List.of()));
            if (!isParticle(words.getFirst())) {
                patterns.add(join(Scope.WHOLE_NAME, List.of(words.getFirst()), List.of(words.get(last - 1))));
            }
        }
    }

    private static void addFurtherForms(List<Text> words, List<PartyPattern> patterns) {
        int last = words.size() - 1;
        List<Text> first = words.subList(0, 1);
        List<Text> family = words.subList(last, last + 1);
        List<Text> initials = words.stream()
                .map(word -> word.slice(0, word.characters().offsetByCodePoints(0, 1)))
                .map(NaiveFuzzyNames::closeToken)
                .toList();
        for (int cut = 1; cut <= last; cut++) {
            if (!isParticle(words.get(cut - 1))) {
                patterns.add(join(Scope.TOKENS, words.subList(cut, last + 1), words.subList(0, cut)));
            }
            if (cut == 1 || !isParticle(words.get(cut - 1))) {
                addSplitName(words.subList(0, cut), words.subList(cut, last + 1), patterns);
            }
            for (int start : cut < last ? List.of(1, cut) : List.<Integer>of()) {
                patterns.add(join(
                        Scope.TOKENS,
                        Stream.concat(words.subList(0, start).stream(), initials.subList(start, cut + 1).stream())
                                .toList(),
                        words.subList(cut + 1, last + 1)));
            }
        }
        if (last >= 2 && words.stream().noneMatch(NaiveFuzzyNames::isParticle)) {
            patterns.add(join(Scope.TOKENS, family, first));
            patterns.add(join(Scope.WHOLE_NAME, words.subList(1, 2), first));
        }
        for (int count : words.getLast().getLength() >= 2 ? List.of(1, last) : List.<Integer>of()) {
            patterns.add(join(Scope.WHOLE_NAME, initials.subList(0, 1), words.subList(1, last + 1)));
            patterns.add(join(Scope.WHOLE_NAME, initials.subList(0, count), family));
            patterns.add(join(Scope.WHOLE_NAME, family, initials.subList(0, count)));
        }
        PartyPattern edited = join(Scope.EDITED_SHORT_WORD, words, List.of());
        if (edited.name().getLength() >= 8
                && edited.name().listTokens().stream()
                        .anyMatch(token -> token.matches("[^\\x{10000}-\\x{10FFFF}]{3,4}"))) {
            patterns.add(edited);
        }
        if (words.subList(1, last).stream().allMatch(word -> word.countTokens() == word.getLength())) {
            addSplitName(first, family, patterns);
        }
    }

    /** Adds the halves around the pattern's only hard gap, and the same with each word as one token. */
    private static void addSplitName(List<Text> head, List<Text> tail, List<PartyPattern> patterns) {
        for (UnaryOperator<Text> spelling : List.<UnaryOperator<Text>>of(word -> word, NaiveFuzzyNames::joinTokens)) {
            PartyPattern pattern = join(
                    Scope.WIDELY_SPLIT,
                    head.stream().map(spelling).toList(),
                    tail.stream().map(spelling).toList());
            pattern.name().hardGaps().clear();
            pattern.name()
                    .hardGaps()
                    .set(head.stream().mapToInt(Text::getLength).sum());
            patterns.add(pattern);
        }
    }

    private static Text joinTokens(Text word) {
        Text joined = word.slice(0, word.getLength());
        joined.boundaries().clear(1, word.getLength());
        return joined;
    }

    /** A slice that ends inside a token lacks its last boundary. */
    private static Text closeToken(Text slice) {
        slice.boundaries().set(slice.getLength());
        return slice;
    }

    private static PartyPattern join(Scope scope, List<Text> first, List<Text> second) {
        return new PartyPattern(
                Stream.concat(first.stream(), second.stream())
                        .reduce(Text::joinWithComma)
                        .orElseThrow(),
                scope);
    }

    private static boolean isParticle(Text word) {
        return isListed(word, WordLists.PARTICLES);
    }

    private static boolean isListed(Text word, List<String> list) {
        return word.countTokens() == 1 && list.contains(word.characters());
    }
}
