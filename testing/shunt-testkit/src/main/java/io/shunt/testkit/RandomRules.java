package io.shunt.testkit;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws valid rules and scans from small domains, so that matches and near misses are frequent. */
public final class RandomRules {
    public static final List<String> SCORERS = List.of("fraud", "risk");

    private static final String[] TOKENS = {
        "a", "S", "i", "o", "ab", "ba", "aB", "é", "ß", "ss", "Co", "ltd", "SA", "象", "𠀀", "and", "ООО", "ν", "Ν", "v",
        "n", "₂", "2", "華", "华"
    };
    private static final String[] EAST_ASIAN_TOKENS = {
        "벨",
        "마",
        "주식회사",
        "\u1106\u1161",
        "(주)",
        "ラ",
        "ら",
        "ﾗ",
        "タ",
        "夕",
        "ﾍﾞ",
        "ベ",
        "ー",
        "一",
        "(株)",
        "㈱",
        "ｶ)",
        "合同会社",
        "公司",
        "術",
        "术",
        "2",
        "a"
    };
    private static final String[] NAME_TOKENS = {
        "ab", "ba", "a", "S", "Jr", "II", "i", "v", "Sr", "Dr", "Ets", "Est", "SC", "Co", "OÜ", "Export"
    };
    private static final String[][] ALPHABETS = {TOKENS, TOKENS, EAST_ASIAN_TOKENS, NAME_TOKENS};
    private static final String[] GAPS = {
        " ", " ", " ", "", "", "-", ".", ". ", "'", " & ", "|", "\\", "\u00a0", "\n", ", ", ",", "™", "\u3164", "/",
        " / ", "／", "、", "¹"
    };
    private static final String[] HS_LABELS = {
        "HS6-", "HS 10 ", "HS10 ", "1) ", "01.", "2022 ", "HS2007:", "HS 2012.", "1.01E+5 "
    };
    private static final long[] LARGE_NUMBERS = {Integer.MAX_VALUE, 1L << 31, 1L << 40, Long.MAX_VALUE};

    private final Random random;

    public RandomRules(long seed) {
        random = new Random(seed);
    }

    public List<Rule> createRules(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> createRule("r" + index))
                .toList();
    }

    public Rule createRule(String id) {
        Conditions conditions;
        do {
            long[] weights = Stream.generate(this::drawNumber)
                    .limit(2)
                    .mapToLong(n -> n)
                    .sorted()
                    .toArray();
            long[] values = Stream.generate(this::drawNumber)
                    .limit(2)
                    .mapToLong(n -> n)
                    .sorted()
                    .toArray();
            Integer minScore = drawRarely(() -> random.nextInt(-2, 10));
            String[] party = drawItems(() -> drawText(4));
            conditions = Conditions.builder()
                    .party(party)
                    .exceptParty(party.length == 0 ? party : drawItems(() -> drawText(1) + "a"))
                    .keyword(drawItems(() -> drawText(3)))
                    .hsPrefix(drawItems(() -> drawHsCode(2 * random.nextInt(1, 6))))
                    .origin(drawItems(this::drawCountry))
                    .destination(drawItems(this::drawCountry))
                    .unNumber(drawItems(this::drawUnNumber))
                    .missing(drawItems(() -> pick("hs_code", "Weight_G", "shipper", "origin", "scanner")))
                    .minWeightG(drawRarely(() -> weights[0]))
                    .maxWeightG(drawRarely(() -> weights[1]))
                    .minValueCents(drawRarely(() -> values[0]))
                    .maxValueCents(drawRarely(() -> values[1]))
                    .minScore(minScore)
                    .scorer(minScore == null ? null : this.<@Nullable String>pick(null, "risk", "fraud"))
                    .build();
        } while (conditions.equals(Conditions.builder().build()));
        String note = pick("", "", "=1+1", "'=x", "'7", "'s", "a,\"b\"\r\nc", " @x ", "=\"1\"", "-");
        return new Rule(id, random.nextInt(20) == 0 ? Action.BLOCK : Action.INSPECT, note, conditions);
    }

    public Scan createScan() {
        return Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .shipper(drawUsually(() -> drawText(6)))
                .consignee(drawUsually(() -> drawText(6)))
                .description(drawUsually(() -> drawText(12)))
                .hsCode(drawUsually(this::drawHsField))
                .origin(drawUsually(() -> pick(drawCountry(), drawCountry(), " G.B.", "N/A", ".")))
                .destination(drawUsually(this::drawCountry))
                .unNumber(drawUsually(() -> insertNoise(drawUnNumber() + pick("", "", ", UN2", "00000"))))
                .weightG(drawUsually(this::drawNumber))
                .valueCents(drawUsually(this::drawNumber))
                .build();
    }

    public int[] createScores() {
        return new int[] {random.nextInt(-3, 10), random.nextInt(-3, 10)};
    }

    private String drawText(int maxTokenCount) {
        StringBuilder text = new StringBuilder(pick("", "", "", "-", "=", " "));
        String[] tokens = ALPHABETS[random.nextInt(ALPHABETS.length)];
        for (int remaining = random.nextInt(maxTokenCount); remaining >= 0; remaining--) {
            text.append(pick(tokens)).append(pick(GAPS));
        }
        return text.toString();
    }

    private String drawHsField() {
        String label = random.nextInt(3) == 0 ? pick(HS_LABELS) : "";
        return label + insertNoise(drawHsCode(random.nextInt(17)));
    }

    private String drawHsCode(int digitCount) {
        StringBuilder code = new StringBuilder();
        for (int index = 0; index < digitCount; index++) {
            code.append(pick("0", "0", "0", "1")).append(pick("", "", "", "", ".", " "));
        }
        return code.toString();
    }

    private String insertNoise(String code) {
        var text = new StringBuilder(code);
        while (random.nextBoolean()) {
            text.insert(random.nextInt(text.length() + 1), pick("-", " ", "/", ", ", "HS", "\u200b", "１", "¹", "ー"));
        }
        return text.toString();
    }

    private String drawCountry() {
        return pick("NA", "na", "GB", "NO", "Us", "XI");
    }

    private String drawUnNumber() {
        return pick("", "UN", "un ") + pick("1", "0001", "2", "3480");
    }

    private long drawNumber() {
        return random.nextInt(10) == 0 ? LARGE_NUMBERS[random.nextInt(LARGE_NUMBERS.length)] : random.nextInt(20);
    }

    private String[] drawItems(Supplier<String> item) {
        int count = random.nextInt(6) > 0 ? 0 : random.nextInt(10) == 0 ? 20 : random.nextInt(1, 3);
        return Stream.generate(item).limit(count).toArray(String[]::new);
    }

    private <T> @Nullable T drawRarely(Supplier<T> value) {
        return random.nextInt(6) == 0 ? value.get() : null;
    }

    private <T> @Nullable T drawUsually(Supplier<T> value) {
        return random.nextInt(6) > 0 ? value.get() : null;
    }

    @SafeVarargs
    private <T extends @Nullable String> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
