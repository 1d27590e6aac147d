package io.shunt.checker;

import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rules that match a scan. Its only shortcut is to skip a rule if the scan cannot satisfy one of its list
 * conditions or minimums; {@link NaiveConditions} decides every other rule. Thread-safe.
 */
public final class NaiveMatcher {
    /** The newest matching version. The checker also implements the two before it. */
    public static final int LATEST_VERSION = 6;

    private final Map<String, List<Entry>> byParty = new HashMap<>();
    private final Map<String, List<Entry>> byKeyword = new HashMap<>();
    private final Map<String, List<Entry>> byUnNumber = new HashMap<>();
    private final Map<String, List<Entry>> byHsPrefix = new HashMap<>();
    private final Map<String, List<Entry>> byOrigin = new HashMap<>();
    private final Map<String, List<Entry>> byDestination = new HashMap<>();
    private final NavigableMap<Long, List<Entry>> byMinWeightG = new TreeMap<>();
    private final NavigableMap<Long, List<Entry>> byMinValueCents = new TreeMap<>();
    private final List<Entry> unkeyedEntries = new ArrayList<>();
    private final int maxKeyLength;
    private final int matchingVersion;

    /** Creates a matcher of {@code rules}, in which several can have the same id. */
    public NaiveMatcher(Collection<Rule> rules) {
        this(rules, LATEST_VERSION);
    }

    /** {@code matchingVersion} is {@link #LATEST_VERSION} or one of the two before it. */
    public NaiveMatcher(Collection<Rule> rules, int matchingVersion) {
        this.matchingVersion = matchingVersion;
        rules.forEach(rule -> add(new Entry(rule, NaiveConditions.parse(rule.conditions(), matchingVersion))));
        maxKeyLength = Stream.of(byParty, byKeyword, byHsPrefix)
                .flatMap(entriesByKey -> entriesByKey.keySet().stream())
                .mapToInt(String::length)
                .max()
                .orElse(0);
    }

    private void add(Entry entry) {
        NaiveConditions conditions = entry.conditions();
        boolean isKeyed = (conditions.source().match() != NameMatch.FUZZY
                        && addUnderKeys(byParty, conditions.parties(), PartyPattern::getKey, entry))
                || addUnderKeys(
                        byKeyword,
                        conditions.keywords(),
                        keyword -> keyword.text().characters(),
                        entry)
                || addUnderKeys(byUnNumber, conditions.unNumbers(), number -> number, entry)
                || addUnderKeys(byHsPrefix, conditions.hsPrefixes(), prefix -> prefix, entry)
                || addUnderKeys(byOrigin, conditions.source().origin(), NaiveMatcher::foldCountry, entry)
                || addUnderKeys(byDestination, conditions.source().destination(), NaiveMatcher::foldCountry, entry)
                || addUnderMinimum(byMinWeightG, conditions.source().minWeightG(), entry)
                || addUnderMinimum(byMinValueCents, conditions.source().minValueCents(), entry);
        if (!isKeyed) {
            unkeyedEntries.add(entry);
        }
    }

    private static boolean addUnderMinimum(
            Map<Long, List<Entry>> entriesByMinimum, @Nullable Long minimum, Entry entry) {
        return minimum != null
                && entriesByMinimum
                        .computeIfAbsent(minimum, _ -> new ArrayList<>())
                        .add(entry);
    }

    private static <T> boolean addUnderKeys(
            Map<String, List<Entry>> entriesByKey, List<T> items, Function<T, String> toKey, Entry entry) {
        for (T item : items) {
            entriesByKey
                    .computeIfAbsent(toKey.apply(item), _ -> new ArrayList<>())
                    .add(entry);
        }
        return !items.isEmpty();
    }

    /** Returns the rules that match {@code scan}, in order of id. */
    public List<Rule> findMatches(Scan scan, Map<String, Integer> scores) {
        ParsedScan parsed = ParsedScan.parse(scan, matchingVersion);
        List<List<Entry>> candidates = new ArrayList<>();
        candidates.add(unkeyedEntries);
        if (scan.weightG() != null) {
            candidates.addAll(byMinWeightG.headMap(scan.weightG(), true).values());
        }
        if (scan.valueCents() != null) {
            candidates.addAll(byMinValueCents.headMap(scan.valueCents(), true).values());
        }
        addTextCandidates(byParty, parsed.shipper().readings(), candidates);
        addTextCandidates(byParty, parsed.consignee().readings(), candidates);
        addLongNameCandidates(parsed.shipper().truncatedReadings(), candidates);
        addLongNameCandidates(parsed.consignee().truncatedReadings(), candidates);
        addTextCandidates(byKeyword, parsed.description(), candidates);
        if (!parsed.shipper().lattices().isEmpty()
                || !parsed.consignee().lattices().isEmpty()) {
            candidates.addAll(byParty.values());
        }
        if (!parsed.descriptionLattices().isEmpty()) {
            candidates.addAll(byKeyword.values());
        }
        parsed.unNumbers().forEach(number -> addCandidates(byUnNumber, number, candidates));
        for (String code : parsed.hsCodes()) {
            for (int length = 1; length <= Math.min(code.length(), maxKeyLength); length++) {
                addCandidates(byHsPrefix, code.substring(0, length), candidates);
            }
        }
        parsed.origins().forEach(code -> addCandidates(byOrigin, code, candidates));
        parsed.destinations().forEach(code -> addCandidates(byDestination, code, candidates));

        Set<Entry> testedEntries = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Rule> matches = new ArrayList<>();
        for (List<Entry> entries : candidates) {
            for (Entry entry : entries) {
                if (testedEntries.add(entry)
                        && entry.conditions().matches(parsed, scores)
                        && !matches.contains(entry.rule())) {
                    matches.add(entry.rule());
                }
            }
        }
        matches.sort(Comparator.comparing(Rule::id));
        return List.copyOf(matches);
    }

    private void addTextCandidates(
            Map<String, List<Entry>> entriesByKey, List<Text> readings, List<List<Entry>> candidates) {
        readings.forEach(
                text -> text.forEachTokenRun(maxKeyLength, run -> addCandidates(entriesByKey, run, candidates)));
    }

    private void addLongNameCandidates(List<Text> readings, List<List<Entry>> candidates) {
        for (Text text : readings) {
            text.boundaries().stream()
                    .filter(start -> start + PartyName.MIN_TRUNCATED_LENGTH <= text.getLength())
                    .mapToObj(start -> text.characters().substring(start, start + PartyName.MIN_TRUNCATED_LENGTH))
                    .forEach(key -> addCandidates(byParty, key, candidates));
        }
    }

    private static void addCandidates(Map<String, List<Entry>> entriesByKey, String key, List<List<Entry>> candidates) {
        List<Entry> entries = entriesByKey.get(key);
        if (entries != null) {
            candidates.add(entries);
        }
    }

    private static String foldCountry(String code) {
        return code.toUpperCase(Locale.ROOT);
    }

    private record Entry(Rule rule, NaiveConditions conditions) {}
}
