package io.shunt.rules;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The normalized forms of one text field of the current scan, each computed on first use. */
final class FieldText {
    /** A shorter field is searched faster than a result is looked up. */
    private static final int MIN_MEMOIZED_BYTE_COUNT = 128;

    /** The work of building a reading, and of the search for the keys of its phrases. */
    private static final int STEPS_PER_CHARACTER = 2;

    /** No label has a longer name, and guessing it again in another spelling would double the time of the costliest fields. */
    private static final int MAX_GUESSED_SOURCE_LENGTH = 256;

    static final String SUPERSCRIPT_DIGITS = "⁰¹²³⁴⁵⁶⁷⁸⁹";

    private static final NormalizedText[] NO_READINGS = {};
    private static final Decodings.Guesses NO_GUESSES = new Decodings.Guesses(Set.of(), List.of());

    final int fieldNumber;

    /** The kind of the phrases that are sought in this field. */
    final int kind;

    /** The keys of the phrases that may occur in this field. */
    final IntList phraseKeys = new IntList();

    private MatchingVersion version = MatchingVersion.LATEST;
    private StepCounter steps = StepCounter.UNLIMITED;
    private @Nullable Cache cache;

    private static final class Cache {
        final NormalizedText[] readings;

        /** The result of {@link #listSources}, or only its first element, which is the field's text. */
        final List<String> sources;

        /** The readings from this index are those of {@link Decodings#guessCutTexts}. */
        final int cutReadingsStart;

        /** Many rules can share a phrase. */
        final Map<String, Boolean> resultByPhrase = new HashMap<>();

        @Nullable
        String exemptionName;

        @Nullable
        Lattice lattice;

        /** Present if {@link #lattice} also stands for guesses that are listed on demand, and so only selects candidates. */
        @Nullable
        DeferredGuesses deferred;

        @Nullable
        RemovedInitials initials;

        /** The forms that keep all initials. */
        @Nullable
        Cache unshortened;

        Cache(NormalizedText[] readings, NormalizedText[] cutReadings, List<String> sources) {
            this.sources = sources;
            this.readings = cutReadings.length == 0
                    ? readings
                    : Stream.of(readings, cutReadings).flatMap(Stream::of).toArray(NormalizedText[]::new);
            cutReadingsStart = readings.length;
        }
    }

    /** A search of about 900 guesses takes a millisecond, so only a phrase that passes their own lattice gets one. */
    private static final class DeferredGuesses {
        final Lattice filter;
        final @Nullable Lattice largePatterns;

        @Nullable
        Cache listedForms;

        DeferredGuesses(Lattice filter, @Nullable Lattice largePatterns) {
            this.filter = filter;
            this.largePatterns = largePatterns;
        }
    }

    FieldText(int fieldNumber, int kind) {
        this.fieldNumber = fieldNumber;
        this.kind = kind;
    }

    /** Must precede the first use with another scan. */
    void reset(MatchingVersion newVersion, StepCounter newSteps) {
        version = newVersion;
        steps = newSteps;
        phraseKeys.clear();
        cache = null;
    }

    StepCounter getSteps() {
        return steps;
    }

    NormalizedText[] getReadings(ScanFields scan) {
        return getCache(scan).readings;
    }

    /** Returns the guesses that are too many to be readings. {@link PhraseSearch} has read each field that can have some. */
    @Nullable
    Lattice findLattice() {
        return cache == null ? null : cache.lattice;
    }

    /** Returns whether the phrase in a range of {@code phrases} matches the guesses of {@link #findLattice}. */
    boolean matchesLattice(CharSequence phrases, int start, int suffixEnd) {
        int end = RemovedInitials.findSuffixStart(phrases, suffixEnd);
        Cache forms = selectForms(requireNonNull(cache), phrases, end, suffixEnd);
        DeferredGuesses deferred = forms.deferred;
        if (deferred == null) {
            return forms.lattice != null && forms.lattice.matches(phrases, start, end);
        }
        if (deferred.largePatterns != null && deferred.largePatterns.matches(phrases, start, end)) {
            return true;
        }
        if (!deferred.filter.matches(phrases, start, end)) {
            return false;
        }
        if (deferred.listedForms == null) {
            deferred.listedForms = readText(forms.sources, Alternatives::isEnumerable);
        }
        return searchReadings(deferred.listedForms, phrases, start, end);
    }

    /** Returns the form in which {@code except_party} compares the field. */
    String getExemptionName(ScanFields scan) {
        Cache forms = getCache(scan);
        if (forms.exemptionName == null) {
            forms.exemptionName = Exemptions.normalizeName(scan.getText(fieldNumber));
        }
        return forms.exemptionName;
    }

    /** Returns whether the phrase in a range of {@code phrases} occurs in a reading of the field. */
    boolean contains(ScanFields scan, CharSequence phrases, int start, int end) {
        if (scan.getEnd(fieldNumber) - scan.getStart(fieldNumber) < MIN_MEMOIZED_BYTE_COUNT) {
            return searchPhrase(getCache(scan), phrases, start, end);
        }
        return getCache(scan)
                .resultByPhrase
                .computeIfAbsent(
                        phrases.subSequence(start, end).toString(),
                        phrase -> searchPhrase(getCache(scan), phrase, 0, phrase.length()));
    }

    private boolean searchPhrase(Cache forms, CharSequence phrases, int start, int suffixEnd) {
        int end = RemovedInitials.findSuffixStart(phrases, suffixEnd);
        return searchReadings(selectForms(forms, phrases, end, suffixEnd), phrases, start, end);
    }

    /** "Vitamin C Labs" and "Vitamin D Labs" are equal without their initials, so such a pair is compared with those of the field. */
    private Cache selectForms(Cache forms, CharSequence phrases, int suffixStart, int suffixEnd) {
        if (suffixStart == suffixEnd || forms.sources.size() == 1) {
            return forms;
        }
        String text = forms.sources.getFirst();
        if (forms.initials == null) {
            forms.initials = RemovedInitials.fromName(Escapes.unescape(EmailFolding.unfoldText(text), steps));
        }
        if (!forms.initials.contradicts(RemovedInitials.decodeSuffix(phrases, suffixStart, suffixEnd))) {
            return forms;
        }
        if (forms.unshortened == null) {
            forms.unshortened = readText(List.of(text), Alternatives::isListedAtOnce);
        }
        return forms.unshortened;
    }

    private Cache getCache(ScanFields scan) {
        if (cache == null) {
            cache = readText(listSources(scan.getText(fieldNumber)), Alternatives::isListedAtOnce);
        }
        return cache;
    }

    /** The patterns that are not {@code isListed} form the lattice. */
    private Cache readText(List<String> sources, Predicate<Alternatives> isListed) {
        String text = sources.getFirst();
        if (Decodings.isPlainAscii(text)) {
            return new Cache(readPlainTexts(sources), NO_READINGS, sources);
        }
        boolean mayBeCut = kind == Terms.PARTY
                && text.length() >= NameScope.MIN_TRUNCATED_FIELD_LENGTH
                && version.isAtLeast(MatchingVersion.V4);
        Decodings.Guesses guesses = Decodings.guessTexts(text, version, isListed, steps);
        Decodings.Guesses cutGuesses =
                mayBeCut ? Decodings.guessCutTexts(text, guesses, version, isListed, steps) : NO_GUESSES;
        if (hasNameSpellings()) {
            guesses = addNameSpellings(sources, guesses, isListed);
        }
        var forms = new Cache(readDecodings(guesses.texts()), readDecodings(cutGuesses.texts()), sources);
        if (!guesses.latticePatterns().isEmpty()
                || !cutGuesses.latticePatterns().isEmpty()) {
            List<Alternatives> patterns = new ArrayList<>(guesses.latticePatterns());
            patterns.addAll(cutGuesses.latticePatterns());
            List<Alternatives> smallPatterns =
                    patterns.stream().filter(Alternatives::isEnumerable).toList();
            boolean isFilter = !smallPatterns.isEmpty();
            forms.lattice = new Lattice(patterns, kind, mayBeCut || isFilter, steps);
            if (isFilter) {
                patterns.removeIf(Alternatives::isEnumerable);
                forms.deferred = patterns.isEmpty()
                        ? new DeferredGuesses(forms.lattice, null)
                        : new DeferredGuesses(
                                new Lattice(smallPatterns, kind, /* mayBeCut= */ true, steps),
                                new Lattice(patterns, kind, mayBeCut, steps));
            }
        }
        return forms;
    }

    boolean mayBeTruncated(int byteCount) {
        return kind == Terms.PARTY && NameScope.mayBeTruncated(byteCount, version);
    }

    /** Returns whether the field is also read without initials, and with its joined legal forms separated. */
    boolean hasNameSpellings() {
        return kind == Terms.PARTY && version.isAtLeast(MatchingVersion.V6);
    }

    /** Returns {@code text} and, if it has initials that the version ignores, the text and its unfolded form without them. */
    private List<String> listSources(String text) {
        if (!hasNameSpellings()) {
            return List.of(text);
        }
        List<String> sources = new ArrayList<>(List.of(text));
        addWithoutInitials(text, sources);
        String unfolded = EmailFolding.unfoldText(text);
        if (!unfolded.equals(text)) {
            addWithoutInitials(unfolded, sources);
        }
        return sources;
    }

    private NormalizedText[] readPlainTexts(List<String> sources) {
        List<String> separated = new ArrayList<>(0);
        for (int index = 0; index < sources.size() && hasNameSpellings(); index++) {
            JoinedForms.addSeparatedText(sources.get(index), separated);
        }
        return sources.size() == 1 && separated.isEmpty()
                ? addStrippedReadings(NormalizedText.createReadings(sources.getFirst()))
                : readDecodings(
                        Stream.concat(sources.stream(), separated.stream()).toList());
    }

    /** Adds to the {@code guesses} of a field those without its initials, and those with its joined legal forms separated. */
    private Decodings.Guesses addNameSpellings(
            List<String> sources, Decodings.Guesses guesses, Predicate<Alternatives> isListed) {
        String text = sources.getFirst();
        List<String> spellings = new ArrayList<>(sources.subList(1, sources.size()));
        String unescaped = Escapes.unescape(text, steps);
        JoinedForms.addSeparatedText(unescaped, spellings);
        String simplified = JoinedForms.simplifyText(unescaped);
        if (!simplified.equals(unescaped)) {
            JoinedForms.addSeparatedText(simplified, spellings);
        }
        Decodings.Guesses united = guesses;
        for (String spelling : spellings) {
            united = united.unite(
                    text.length() <= MAX_GUESSED_SOURCE_LENGTH
                            ? Decodings.guessTexts(spelling, version, isListed, steps)
                            : new Decodings.Guesses(Set.of(spelling), List.of()));
        }
        // The damage can be in the legal form. The guesses include the decodings, and spare most fields a second
        // listing of those.
        if ((guesses.texts().size() == 1 && sources.size() == 1)
                || separateTexts(sources, guesses.texts()).isEmpty()) {
            return united;
        }
        return united.unite(new Decodings.Guesses(
                separateTexts(sources, Decodings.listDecodings(text, version, steps)), List.of()));
    }

    private Set<String> separateTexts(List<String> sources, Set<String> decodings) {
        Set<String> separated = new LinkedHashSet<>();
        Stream.concat(sources.stream(), decodings.stream()).forEach(text -> {
            steps.addSteps(text.length() / 4);
            JoinedForms.addSeparatedText(JoinedForms.simplifyText(text), separated);
        });
        return separated;
    }

    private void addWithoutInitials(String text, List<String> sources) {
        String unescaped = Escapes.unescape(text, steps);
        String shortened = MiddleInitials.removeInitials(unescaped);
        if (shortened.length() < unescaped.length()) {
            sources.add(shortened);
        }
    }

    private NormalizedText[] readDecodings(Collection<String> decodings) {
        if (decodings.isEmpty()) {
            return NO_READINGS;
        }
        if (decodings.size() == 1) {
            return readDecoding(decodings.iterator().next());
        }
        // Decodings often differ only in punctuation, and the marks that multiply readings often change nothing.
        return decodings.stream()
                .map(this::readDecoding)
                .flatMap(Stream::of)
                .distinct()
                .toArray(NormalizedText[]::new);
    }

    private NormalizedText[] readDecoding(String decoding) {
        NormalizedText[] readings = addStrippedReadings(createReadings(decoding));
        for (NormalizedText reading : readings) {
            steps.addSteps(STEPS_PER_CHARACTER * (decoding.length() + reading.length()));
        }
        return readings;
    }

    private NormalizedText[] addStrippedReadings(NormalizedText[] readings) {
        return kind == Terms.PARTY ? NameAffixes.addReadingsWithoutAffixes(readings) : readings;
    }

    private static NormalizedText[] createReadings(String text) {
        String withoutDashes = KanaDashes.replaceDashes(text);
        return withoutDashes.equals(text)
                ? createSuperscriptReadings(text)
                : Stream.of(text, withoutDashes)
                        .map(FieldText::createSuperscriptReadings)
                        .flatMap(Stream::of)
                        .toArray(NormalizedText[]::new);
    }

    /** A superscript digit can belong to a word, or be a footnote mark between two. */
    private static NormalizedText[] createSuperscriptReadings(String text) {
        NormalizedText[] readings = NormalizedText.createReadings(text);
        String unmarked = text;
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= '²' && SUPERSCRIPT_DIGITS.indexOf(unmarked.charAt(index)) >= 0) {
                unmarked = unmarked.replace(text.charAt(index), '.');
            }
        }
        return unmarked.equals(text)
                ? readings
                : Stream.of(readings, NormalizedText.createReadings(unmarked))
                        .flatMap(Stream::of)
                        .toArray(NormalizedText[]::new);
    }

    private boolean searchReadings(Cache forms, CharSequence phrases, int start, int end) {
        NameScope scope = NameScope.of(phrases.charAt(start));

        NormalizedText[] readings = forms.readings;
        int readingCount = scope == NameScope.TRUNCATED ? readings.length : forms.cutReadingsStart;
        for (int index = 0; index < readingCount; index++) {
            NormalizedText reading = readings[index];
            steps.addSteps(1 + reading.length() / 4 + reading.countCommas() * (end - start));
            if (kind == Terms.PARTY
                    ? scope.matches(reading, forms.sources.getFirst().length(), phrases, start, end, version)
                    : scope == NameScope.WHOLE_NAME
                            ? reading.findMatchEnd(0, phrases, start + 1, end) == reading.length()
                            : reading.contains(phrases, start, end)) {
                return true;
            }
        }
        return false;
    }
}
