package io.shunt.rulefile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.json.JsonInput;
import io.shunt.rules.RuleField;
import io.shunt.rules.format.ListCell;
import io.shunt.rules.format.RuleJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The validated content of a CSV, xlsx or JSON file.
 *
 * @param rules in file order
 * @param version the version that the file was exported from, if it records one
 * @param digest the digest of {@code version}, if the file records one; exports of 0.2.0 do not
 * @param lacksFinalLineBreak whether the file is CSV and its last row is unterminated, as in a truncated file
 * @param doubtfulZeros those that are valid only if the catalog has them
 */
public record RuleFile(
        List<Rule> rules,
        @Nullable Long version,
        @Nullable String digest,
        boolean lacksFinalLineBreak,
        boolean isJson,
        List<DoubtfulZero> doubtfulZeros) {
    public static final int MAX_BYTES = 256 << 20;

    private static final Pattern JSON_START = Pattern.compile("\\s*(\\{|\\[\\s*[{\\]])");

    /** Throws {@link ShuntException} with the file's name and the position and cause of up to ten errors. */
    public static RuleFile read(Path file, List<String> scorerNames) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IOException(file + ": is a directory");
        }
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_BYTES);
            if (input.read() >= 0) {
                throw new ShuntException(ErrorCode.LIMIT_EXCEEDED, "the file is larger than " + MAX_BYTES + " bytes");
            }
            return parse(content, scorerNames);
        } catch (ShuntException e) {
            throw new ShuntException(e.getCode(), file + ": " + e.getMessage().replace("\n", "\n  "));
        }
    }

    /**
     * Throws {@link ShuntException} if an element of a JSON array may hold several items. An export can have such an item, so one
     * that the same rule of {@code storedRules} has is accepted. The supplier is called only if there is such an element.
     */
    public void checkArrayElements(Supplier<List<Rule>> storedRules) {
        Map<String, Rule> storedById = null;
        for (Rule rule : isJson ? rules : List.<Rule>of()) {
            for (RuleField field : List.of(RuleField.PARTY, RuleField.KEYWORD)) {
                for (String item : field.getValues(rule)) {
                    String separator = ListCell.findAmbiguousSeparator(field, RuleField.strip(item));
                    if (separator == null) {
                        continue;
                    }
                    if (storedById == null) {
                        storedById = storedRules.get().stream().collect(Collectors.toMap(Rule::id, stored -> stored));
                    }
                    Rule stored = storedById.get(rule.id());
                    if (stored == null || !field.getValues(stored).contains(item)) {
                        throw ShuntException.invalidArgument(
                                "rule %s: %s=%s may be one item or several; make each an element of the array, or replace the %s with a space"
                                        .formatted(
                                                RuleField.quote(rule.id()), field, RuleField.quote(item), separator));
                    }
                }
            }
        }
    }

    /** Throws {@link ShuntException} unless {@code storedRules} have each of {@link #doubtfulZeros}. The supplier is called only if there is one. */
    public void checkZeros(Supplier<List<Rule>> storedRules) {
        if (doubtfulZeros.isEmpty()) {
            return;
        }
        Map<String, Rule> storedById = storedRules.get().stream().collect(Collectors.toMap(Rule::id, stored -> stored));
        for (DoubtfulZero zero : doubtfulZeros) {
            Rule stored = storedById.get(zero.ruleId());
            if (stored == null || !DoubtfulZero.occursIn(stored, zero.bound())) {
                throw ShuntException.invalidArgument(
                        "rule %s: %s".formatted(RuleField.quote(zero.ruleId()), zero.describeProblem(isJson)));
            }
        }
    }

    /** Detects the format from {@code content}, because file extensions are often wrong. */
    static RuleFile parse(byte[] content, List<String> scorerNames) {
        int signature =
                content.length < Integer.BYTES ? 0 : ByteBuffer.wrap(content).getInt();
        if (signature == 0x504B0304) {
            return RuleWorkbook.read(content, scorerNames);
        }
        if (signature == 0xD0CF11E0) {
            throw ShuntException.invalidArgument(
                    "this is an xls or an encrypted workbook; save it as xlsx or CSV UTF-8");
        }
        String text = decodeUtf8(content);
        if (text.isBlank()) {
            throw ShuntException.invalidArgument("the file is empty");
        }
        if (JSON_START.matcher(text).lookingAt()) {
            return JsonInput.readDocument(new ByteArrayInputStream(content), input -> readJson(input, scorerNames));
        }
        return RuleCsv.read(text, scorerNames);
    }

    private static String decodeUtf8(byte[] content) {
        ByteBuffer input = ByteBuffer.wrap(content);
        CharBuffer output = CharBuffer.allocate(content.length);
        boolean isMalformed = UTF_8.newDecoder().decode(input, output, true).isError();
        String text = output.flip().toString();
        // UTF-16 text without a byte order mark is valid UTF-8 with NUL bytes.
        int nulIndex = text.indexOf(0);
        if (isMalformed || (nulIndex >= 0 && nulIndex < 2)) {
            throw ShuntException.invalidArgument("line %d: byte 0x%02X is not UTF-8 text; save the file as CSV UTF-8"
                    .formatted(
                            isMalformed ? countLineBreaks(text) + 1 : 1, isMalformed ? content[input.position()] : 0));
        }
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    static int countLineBreaks(String text) {
        int count = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '\n' || (character == '\r' && !text.startsWith("\n", index + 1))) {
                count++;
            }
        }
        return count;
    }

    /** Reads the shape of {@code GET /v1/rules}, or its array alone. */
    private static RuleFile readJson(JsonInput input, List<String> scorerNames) {
        if (input.isArray()) {
            return createJsonFile(readJsonRules(input, scorerNames), null, null);
        }
        Long version = null;
        String digest = null;
        List<Rule> rules = null;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "version" -> version = input.readLong();
                case "digest" -> digest = input.readString();
                case "rules" -> rules = readJsonRules(input, scorerNames);
                default -> throw input.createUnknownFieldError();
            }
        }
        return createJsonFile(input.requireField("rules", rules), version, digest);
    }

    /** A serializer writes 0 for every absent bound, so the weight reveals it. A declared value of 0 alone is ordinary. */
    private static RuleFile createJsonFile(List<Rule> rules, @Nullable Long version, @Nullable String digest) {
        List<DoubtfulZero> zeros = rules.stream()
                .filter(rule -> DoubtfulZero.occursIn(rule, RuleField.MAX_WEIGHT_G))
                .map(rule -> new DoubtfulZero(rule.id(), RuleField.MAX_WEIGHT_G))
                .toList();
        return new RuleFile(rules, version, digest, /* lacksFinalLineBreak= */ false, /* isJson= */ true, zeros);
    }

    private static List<Rule> readJsonRules(JsonInput input, List<String> scorerNames) {
        if (!input.isArray()) {
            throw input.createTypeError("an array");
        }
        RuleCollector collector = new RuleCollector(scorerNames, "line");
        input.readList(Integer.MAX_VALUE, item -> {
            int lineNumber = item.getLineNumber();
            Rule rule;
            try {
                rule = RuleJson.readRule(item);
            } catch (ShuntException e) {
                throw collector.createError(item.getLineNumber(), e.getMessage());
            }
            collector.add(lineNumber, () -> rule);
            return rule;
        });
        return collector.getRules();
    }
}
