package io.shunt.microbench;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.rules.RuleIndex;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Measures what each {@link NameMatch} finds and costs. The arguments are files with one name on each line: first the listed
 * names, each of which becomes a rule, and then any number of files of unrelated names.
 */
public final class NameListReport {
    private static final int[] NO_SCORES = {};
    private static final int ROUND_COUNT = 15;
    private static final int ROW_COUNT = 50_000;
    private static final Pattern LONG_WORD = Pattern.compile("\\p{L}{5,}");

    private NameListReport() {}

    public static void main(String[] arguments) throws IOException {
        List<String> listedNames = Files.readAllLines(Path.of(arguments[0]));
        for (NameMatch match : NameMatch.values()) {
            List<Rule> rules = IntStream.range(0, listedNames.size())
                    .mapToObj(index -> new Rule(
                            Integer.toString(index),
                            Action.BLOCK,
                            "",
                            Conditions.builder()
                                    .party(listedNames.get(index))
                                    .match(match)
                                    .build()))
                    .toList();
            RuleIndex index = RuleIndex.build(rules, List.of());
            double buildMillis = measureMedianNanos(() -> RuleIndex.build(rules, List.of())) / 1e6;
            System.out.printf("match=%s index_bytes=%d build_ms=%.1f%n", match, index.getHeapBytes(), buildMillis);
            printFoundMisspellings(index, listedNames);
            for (int position = 1; position < arguments.length; position++) {
                printUnrelatedNames(index, Path.of(arguments[position]));
            }
        }
    }

    /** Each kind of edit goes to ten random letters of each name. An edit counts as found if the name's own rule matches. */
    private static void printFoundMisspellings(RuleIndex index, List<String> names) {
        var random = new Random(1);
        // Element 1 is for edits in a word of five or more letters.
        int[] editCounts = new int[2];
        int[] foundCounts = new int[2];
        for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
            String name = names.get(nameIndex);
            for (int round = 0; round < 40; round++) {
                int offset = random.nextInt(name.length());
                String edited = editName(name, offset, round % 4, (char) random.nextInt('A', 'Z' + 1));
                if (Character.isLetter(name.charAt(offset)) && !edited.equalsIgnoreCase(name)) {
                    int kind = LONG_WORD
                                    .matcher(name)
                                    .results()
                                    .anyMatch(word -> word.start() <= offset && offset < word.end())
                            ? 1
                            : 0;
                    editCounts[kind]++;
                    foundCounts[kind] += findRuleIds(index, edited).contains(Integer.toString(nameIndex)) ? 1 : 0;
                }
            }
        }
        System.out.printf(
                "  misspellings found: %d of %d in long words, %d of %d in others%n",
                foundCounts[1], editCounts[1], foundCounts[0], editCounts[0]);
    }

    private static String editName(String name, int offset, int kind, char letter) {
        String head = name.substring(0, offset);
        String tail = name.substring(offset + 1);
        return switch (kind) {
            case 0 -> head + tail;
            case 1 -> head + letter + tail;
            case 2 -> head + letter + name.substring(offset);
            default ->
                tail.isEmpty() || !Character.isLetter(tail.charAt(0))
                        ? name
                        : head + tail.charAt(0) + name.charAt(offset) + tail.substring(1);
        };
    }

    /** A timed row has a random shipper and consignee from {@code file}. */
    private static void printUnrelatedNames(RuleIndex index, Path file) throws IOException {
        List<String> names = Files.readAllLines(file);
        long matchCount = names.stream()
                .filter(name -> !findRuleIds(index, name).isEmpty())
                .count();
        var random = new Random(2);
        List<ScanFields> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(_ -> createScan(names.get(random.nextInt(names.size())))
                        .consignee(names.get(random.nextInt(names.size())))
                        .build())
                .map(scan -> ScanCodec.locateFields(ScanCodec.encode(scan)))
                .toList();
        long rowNanos = measureMedianNanos(() -> rows.forEach(row -> index.match(row, NO_SCORES))) / ROW_COUNT;
        System.out.printf("  %s: %d of %d match, row_ns=%d%n", file.getFileName(), matchCount, names.size(), rowNanos);
    }

    private static List<String> findRuleIds(RuleIndex index, String shipper) {
        return index.match(createScan(shipper).build(), NO_SCORES).ruleIds();
    }

    private static Scan.Builder createScan(String shipper) {
        return Scan.builder("intake-0", "1", Instant.EPOCH, "P1").shipper(shipper);
    }

    /** Returns CPU time of this thread. */
    private static long measureMedianNanos(Runnable work) {
        return IntStream.range(0, ROUND_COUNT)
                .mapToLong(_ -> {
                    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    work.run();
                    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
                })
                .sorted()
                .toArray()[ROUND_COUNT / 2];
    }
}
