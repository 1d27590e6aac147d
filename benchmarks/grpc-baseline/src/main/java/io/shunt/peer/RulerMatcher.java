package io.shunt.peer;

import static java.util.Objects.requireNonNull;

import com.ibm.icu.text.SpoofChecker;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.rules.LegalForms;
import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.event.ruler.Machine;

/**
 * Every rule version in one event-ruler machine. It has no token matching, so a text becomes one value for each of its
 * tokens, which runs to the end of the text, and a phrase becomes a prefix. Thread-safe, with one writer.
 */
final class RulerMatcher {
    private static final Set<String> SUPPORTED_MISSING_FIELDS =
            Set.of("description", "destination", "hs_code", "origin", "un_number", "value_cents", "weight_g");

    private static final int PHRASE_HASH_BIT_COUNT = 20;
    private static final Pattern WORDS_AROUND_COMMA = Pattern.compile("([^ ,]+), ([^ ,]+)");
    private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();

    /** One content of a rule, which holds from {@code firstVersion} until before {@code endVersion}. */
    private record Revision(Rule rule, long firstVersion, AtomicLong endVersion) {}

    private final Machine machine = Machine.builder().build();
    private final Map<String, Revision> revisionByName = new ConcurrentHashMap<>();
    private final Map<String, Revision> newestRevisionById = new HashMap<>();

    /**
     * A bit for the hash of the first two tokens of every phrase. Each value costs event-ruler microseconds, so most are
     * dropped before it.
     */
    private final AtomicLongArray phraseStartBits = new AtomicLongArray((1 << PHRASE_HASH_BIT_COUNT) / Long.SIZE);

    /** Adds a version. Replaced revisions stay in the machine. */
    void apply(long version, List<Rule> upserts, List<String> deletedIds) throws IOException {
        deletedIds.forEach(id -> endRevision(id, version));
        for (Rule rule : upserts) {
            endRevision(rule.id(), version);
            var revision = new Revision(rule, version, new AtomicLong(Long.MAX_VALUE));
            String name = rule.id() + "@" + version;
            revisionByName.put(name, revision);
            newestRevisionById.put(rule.id(), revision);
            machine.addRule(name, RulerPatterns.format(normalizeConditions(rule), (json, phrase) -> {
                int bitIndex = hashTokens(phrase, 0, 2);
                phraseStartBits.updateAndGet(bitIndex / Long.SIZE, word -> word | 1L << bitIndex);
                RulerPatterns.writePrefix(json, phrase);
            }));
        }
    }

    private void endRevision(String id, long version) {
        Revision revision = newestRevisionById.remove(id);
        if (revision != null) {
            revision.endVersion().set(version);
        }
    }

    Match match(Scan scan, int score, long version) {
        List<String> names = machine.rulesForEvent(flattenScan(scan, scan.shipper(), scan.consignee()));
        if (names.isEmpty()) {
            return Match.CLEAR;
        }
        List<String> ruleIds = new ArrayList<>();
        boolean blocked = false;
        for (String name : names) {
            Revision revision = requireNonNull(revisionByName.get(name));
            Integer minScore = revision.rule().conditions().minScore();
            if (revision.firstVersion() <= version
                    && version < revision.endVersion().get()
                    && (minScore == null || score >= minScore)
                    && matchesWithoutExemptNames(
                            scan, name, revision.rule().conditions().exceptParty())) {
                ruleIds.add(revision.rule().id());
                blocked |= revision.rule().action() == Action.BLOCK;
            }
        }
        ruleIds.sort(null);
        return ruleIds.isEmpty() ? Match.CLEAR : new Match(blocked ? Verdict.BLOCK : Verdict.INSPECT, ruleIds);
    }

    private boolean matchesWithoutExemptNames(Scan scan, String ruleName, List<String> exceptParty) {
        if (exceptParty.isEmpty()) {
            return true;
        }
        List<String> exemptNames = mapItems(exceptParty, RulerMatcher::foldText);
        return machine.rulesForEvent(flattenScan(
                        scan,
                        removeIfExempt(scan.shipper(), exemptNames),
                        removeIfExempt(scan.consignee(), exemptNames)))
                .contains(ruleName);
    }

    private static @Nullable String removeIfExempt(@Nullable String party, List<String> exemptNames) {
        return party == null || exemptNames.contains(foldText(party)) ? null : party;
    }

    private static Conditions normalizeConditions(Rule rule) {
        Conditions conditions = rule.conditions();
        if (conditions.missing().size() > 1 || !SUPPORTED_MISSING_FIELDS.containsAll(conditions.missing())) {
            throw ShuntException.invalidArgument("rule id=%s has missing=%s, which the peer stack cannot express"
                    .formatted(rule.id(), conditions.missing()));
        }

        return new Conditions(
                conditions.party().stream()
                        .flatMap(name -> Stream.of(name, invertAtComma(name)))
                        .map(name -> removeLegalForms(foldText(name)))
                        .distinct()
                        .toList(),
                mapItems(conditions.keyword(), RulerMatcher::foldText),
                mapItems(conditions.hsPrefix(), RulerMatcher::keepDigits),
                mapItems(conditions.origin(), RulerMatcher::foldCountry),
                mapItems(conditions.destination(), RulerMatcher::foldCountry),
                mapItems(conditions.unNumber(), RulerMatcher::keepDigits),
                conditions.minWeightG(),
                conditions.maxWeightG(),
                conditions.minValueCents(),
                conditions.maxValueCents(),
                null,
                null,
                conditions.missing(),
                List.of(),
                List.of());
    }

    private static List<String> mapItems(List<String> items, UnaryOperator<String> mapper) {
        return items.stream().map(mapper).toList();
    }

    /** Returns event-ruler's parsed form, which spares it the JSON: names and values in alternation, in order of name. */
    private List<String> flattenScan(Scan scan, @Nullable String shipper, @Nullable String consignee) {
        List<String> event = new ArrayList<>(48);
        addParty(event, shipper);
        addParty(event, consignee);
        addSuffixes(event, "description", scan.description());
        // This value tells a description without a phrase from a missing one.
        addCode(event, "description", scan.description(), _ -> ".");
        addCode(event, "destination", scan.destination(), RulerMatcher::foldCountry);
        String hsCode = scan.hsCode() == null ? null : keepDigits(scan.hsCode());
        addCode(event, "hs_code", hsCode, UnaryOperator.identity());
        addCode(event, "hs_code", hsCode, digits -> digits.length() % 2 == 0 ? "" : "0" + digits);
        addCode(event, "origin", scan.origin(), RulerMatcher::foldCountry);
        addCode(event, "un_number", scan.unNumber(), RulerMatcher::keepDigits);
        addNumber(event, "value_cents", scan.valueCents());
        addNumber(event, "weight_g", scan.weightG());
        return event;
    }

    private void addParty(List<String> event, @Nullable String party) {
        addSuffixes(event, "consignee", party);
        if (party != null && party.contains(",")) {
            addSuffixes(event, "consignee", invertAtComma(party));
        }
    }

    private static String invertAtComma(String name) {
        return WORDS_AROUND_COMMA.matcher(name).replaceFirst("$2 $1");
    }

    private void addSuffixes(List<String> event, String field, @Nullable String text) {
        String folded = text == null ? "" : foldText(text);
        for (int start = 0; start < folded.length(); start = folded.indexOf(' ', start) + 1) {
            if (mayStartPhrase(folded, start, 1) || mayStartPhrase(folded, start, 2)) {
                event.add(field);
                event.add('"' + folded.substring(start) + '"');
            }
        }
    }

    private boolean mayStartPhrase(String folded, int start, int tokenCount) {
        int bitIndex = hashTokens(folded, start, tokenCount);
        return (phraseStartBits.get(bitIndex / Long.SIZE) & 1L << bitIndex) != 0;
    }

    private static int hashTokens(String folded, int start, int maxTokenCount) {
        int hash = 0;
        for (int index = start, tokenCount = 0; tokenCount < maxTokenCount && index < folded.length(); index++) {
            char character = folded.charAt(index);
            hash = 31 * hash + character;
            tokenCount += character == ' ' ? 1 : 0;
        }
        return (hash * 0x9e3779b9) >>> (Integer.SIZE - PHRASE_HASH_BIT_COUNT);
    }

    private static void addCode(
            List<String> event, String field, @Nullable String code, UnaryOperator<String> normalizer) {
        String value = code == null ? "" : normalizer.apply(code);
        if (!value.isEmpty()) {
            event.add(field);
            event.add('"' + value + '"');
        }
    }

    private static void addNumber(List<String> event, String field, @Nullable Long number) {
        if (number != null) {
            event.add(field);
            event.add(number.toString());
        }
    }

    /** Returns the tokens in lower case and without diacritics, look-alikes and {@code and}, each followed by one space. */
    private static String foldText(String text) {
        var folded = new StringBuilder(text.length() + 1);
        String decomposed = isAscii(text) ? text : replaceLookAlikes(text);
        for (int index = 0; index <= decomposed.length(); index++) {
            char character = index < decomposed.length() ? decomposed.charAt(index) : ' ';
            if (Character.isLetterOrDigit(character)) {
                folded.append(Character.toLowerCase(character));
            } else if (Character.getType(character) != Character.NON_SPACING_MARK
                    && !folded.isEmpty()
                    && folded.charAt(folded.length() - 1) != ' ') {
                folded.append(' ');
            }
        }
        return folded.toString().replace(" and ", " ");
    }

    private static String replaceLookAlikes(String text) {
        var replaced = new StringBuilder();
        String decomposed = Normalizer.normalize(text, Normalizer.Form.NFKD);
        for (int index = 0; index < decomposed.length(); index++) {
            char character = decomposed.charAt(index);
            if (character > 127 && Character.isLetter(character)) {
                replaced.append(CONFUSABLES.getSkeleton(String.valueOf(character)));
            } else if (Character.getType(character) != Character.FORMAT) {
                replaced.append(character);
            }
        }
        return replaced.toString();
    }

    private static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) > 127) {
                return false;
            }
        }
        return true;
    }

    private static String removeLegalForms(String name) {
        for (int start = name.indexOf(' ') + 1; start < name.length(); start = name.indexOf(' ', start) + 1) {
            if (LegalForms.FORMS.contains(name.substring(start).replace(" ", ""))) {
                return removeLegalForms(name.substring(0, start));
            }
        }
        int secondStart = name.indexOf(' ') + 1;
        return secondStart < name.length() && LegalForms.FORMS.contains(name.substring(0, secondStart - 1))
                ? name.substring(secondStart)
                : name;
    }

    private static String keepDigits(String code) {
        var digits = new StringBuilder();
        for (int index = 0; index < code.length(); index++) {
            if (Character.isDigit(code.charAt(index))) {
                digits.append(Character.digit(code.charAt(index), 10));
            }
        }
        return digits.toString();
    }

    private static String foldCountry(String code) {
        return code.toUpperCase(Locale.ROOT);
    }
}
