package io.shunt.workload.generator;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.workload.Seeds;
import io.shunt.workload.Workload.SecondScorer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates a catalog that resembles a customs watch list: mostly party names and commodity codes, then combinations
 * with countries, keywords and thresholds. The first rules hold one of each kind. Thread-safe.
 */
public final class RuleGenerator {
    private enum Kind {
        PARTY(450),
        HS_CODE(280),
        HS_HEADING(60),
        HS_AND_DESTINATION(90),
        KEYWORD(50),
        KEYWORD_AND_LOW_VALUE(15),
        KEYWORD_AND_SCORE(20),
        ROUTE(10),
        UN_NUMBER(10),
        WEIGHT(5),
        VALUE(5),
        MISSING(5);

        /** The shares add up to 1,000. */
        final int sharePerThousand;

        Kind(int sharePerThousand) {
            this.sharePerThousand = sharePerThousand;
        }
    }

    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final List<Kind> WEIGHTED_KINDS = KINDS.stream()
            .flatMap(kind -> Collections.nCopies(kind.sharePerThousand, kind).stream())
            .toList();

    /** One party rule in this many has an {@code except_party}. */
    private static final int EXEMPTION_INTERVAL = 20;

    /** The word in the description of a scan that needs the second scorer. */
    static final String SECOND_SCORER_KEYWORD = "unverified";

    /** The share of those scans whose second score is high enough for the rule. A stand-in's scores are 0 to 999. */
    static final double SECOND_SCORER_HIT_RATE = 0.001;

    static final Rule SECOND_SCORER_RULE = new Rule(
            "second-scorer",
            Action.INSPECT,
            "",
            Conditions.builder()
                    .keyword(SECOND_SCORER_KEYWORD)
                    .scorer(SecondScorer.NAME)
                    .minScore(999)
                    .build());

    private final long seed;
    private final double shadowShare;

    /** Creates only enforcing rules. */
    public RuleGenerator(long seed) {
        this(seed, 0);
    }

    RuleGenerator(long seed, double shadowShare) {
        this.seed = seed;
        this.shadowShare = shadowShare;
    }

    /** Returns the first revision of the rules with indexes 0 to {@code count - 1}. */
    public List<Rule> createRules(int count) {
        return IntStream.range(0, count).mapToObj(index -> createRule(index, 0)).toList();
    }

    /**
     * Returns one revision of a rule. Each revision reverses the action and replaces an alias, but the first item of
     * each list stays, so a scan that was made to match the rule matches all its revisions.
     */
    Rule createRule(int index, int revision) {
        RandomGenerator random = Seeds.createRandom(seed, "rule", index);
        Kind kind = index < KINDS.size() ? KINDS.get(index) : WEIGHTED_KINDS.get(random.nextInt(WEIGHTED_KINDS.size()));
        boolean isBlocking = (random.nextInt(4) == 0) ^ (revision % 2 == 1);
        String id = kind.name().toLowerCase(Locale.ROOT).replace('_', '-') + "-" + index;
        String note = "List entry " + index + (revision == 0 ? "" : ", revision " + revision);
        Conditions conditions = createConditions(kind, index, revision, random);
        boolean isShadow = shadowShare > 0
                && Seeds.createRandom(seed, "mode-" + revision, index).nextDouble() < shadowShare;
        return new Rule(
                id,
                isBlocking ? Action.BLOCK : Action.INSPECT,
                note,
                conditions,
                "",
                isShadow ? RuleMode.SHADOW : RuleMode.ENFORCE);
    }

    private static Conditions createConditions(Kind kind, int index, int revision, RandomGenerator random) {
        int draw = random.nextInt(1 << 24);
        String word = Vocabulary.getListedWord(index);
        String country = Vocabulary.getListedCountry(draw);
        Conditions.Builder conditions = Conditions.builder();
        switch (kind) {
            case PARTY -> {
                String name = createPartyName(word, random);
                String alias = createPartyName(Vocabulary.getListedWord(draw + revision), random);
                conditions.party(revision > 0 || draw % 5 == 0 ? new String[] {name, alias} : new String[] {name});
                if (index % EXEMPTION_INTERVAL == 0) {
                    conditions.exceptParty(name + " FREIGHT");
                }
            }
            case HS_CODE ->
                conditions.hsPrefix(Vocabulary.getListedHsCode(draw)
                        + Vocabulary.formatTwoDigits(draw % 100).repeat(Math.max(0, random.nextInt(10) - 7)));
            case HS_HEADING -> conditions.hsPrefix(Vocabulary.getListedHsHeading(draw));
            case HS_AND_DESTINATION ->
                conditions
                        .hsPrefix(Vocabulary.getUnlistedHsCode(draw).substring(0, random.nextInt(8) == 0 ? 2 : 4))
                        .destination(country, Vocabulary.getListedCountry(draw + revision + 1));
            case KEYWORD -> conditions.keyword(draw % 3 == 0 ? Vocabulary.getGoods(draw / 3) + " " + word : word);
            case KEYWORD_AND_LOW_VALUE -> conditions.keyword(word).maxValueCents(random.nextLong(100, 5_000));
            case KEYWORD_AND_SCORE ->
                conditions
                        .keyword(word)
                        .minScore(random.nextInt(100, 900))
                        .scorer(draw % 2 == 0 ? Conditions.DEFAULT_SCORER : null);
            case ROUTE -> conditions.origin(country).destination(Vocabulary.getUnlistedCountry(draw / 64));
            case UN_NUMBER ->
                conditions.unNumber(Vocabulary.getUnNumber(draw, true).substring(draw % 2 * 2));
            case WEIGHT -> {
                long minWeightG = Vocabulary.MAX_UNLISTED_WEIGHT_G + 1L + draw % 500_000;
                conditions.minWeightG(minWeightG).maxWeightG(minWeightG + 1_000);
            }
            case VALUE -> {
                long minValueCents = Vocabulary.MAX_UNLISTED_VALUE_CENTS + 1L + draw;
                conditions.minValueCents(minValueCents).maxValueCents(minValueCents + 50_000);
            }
            case MISSING ->
                conditions.missing(draw % 3 == 0 ? "hs_code" : "description").origin(country);
        }
        return conditions.build();
    }

    private static String createPartyName(String word, RandomGenerator random) {
        String trade = Vocabulary.getTrade(random.nextInt(1 << 16));
        String otherWord = Vocabulary.getListedWord(random.nextInt(20_000));
        String name = switch (random.nextInt(20)) {
            case 0, 1 -> word;
            case 2, 3, 4, 5 -> trade + " " + word;
            case 6, 7, 8 -> word + " " + otherWord + " " + trade;
            case 9 -> word + " & " + otherWord + " " + trade;
            case 10 -> word + ", " + otherWord;
            case 11 -> "OOO " + word + " " + trade;
            default -> word + " " + trade;
        };
        String legalForm = random.nextInt(3) == 0 ? ", " + Vocabulary.getLegalForm(random.nextInt(1 << 16)) : "";
        return (name + legalForm).toUpperCase(Locale.ROOT);
    }
}
