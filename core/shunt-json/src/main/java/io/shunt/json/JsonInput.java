package io.shunt.json;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads JSON without coercion. A duplicate field, a wrong type or malformed text throws {@link ShuntException} with the
 * path of the value, such as {@code scans[3].weight_g}. A field whose value is {@code null} counts as absent.
 *
 * <p>Each {@code read} method consumes the value at the current token. No method skips a value, so the nesting depth
 * is bounded by the schema that the caller reads.
 */
public final class JsonInput {
    private static final int MAX_STRING_LENGTH = 1 << 20;
    private static final int MAX_QUOTED_LENGTH = 80;

    /** A short string takes over ten times its JSON in memory, so the size of a document does not bound its cost. */
    private static final long MAX_STRING_COUNT = Runtime.getRuntime().maxMemory() / 256;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_STRING_LENGTH)
                    .maxNameLength(256)
                    .maxNumberLength(64)
                    .build())
            .build();

    private final JsonParser parser;
    private long stringCount;

    private JsonInput(JsonParser parser) {
        this.parser = parser;
    }

    /** Reads a document that holds exactly one value, and closes {@code source}. */
    public static <T> T readDocument(InputStream source, Function<JsonInput, T> valueReader) {
        return parse(source, input -> {
            input.parser.nextToken();
            T value = valueReader.apply(input);
            if (input.parser.nextToken() != null) {
                throw ShuntException.invalidArgument("unexpected content after the JSON document");
            }
            return value;
        });
    }

    /** Reads any number of top-level values, as in JSON Lines, and closes {@code source}. */
    public static <T> List<T> readSequence(InputStream source, Function<JsonInput, T> valueReader) {
        return parse(source, input -> {
            List<T> values = new ArrayList<>();
            while (input.parser.nextToken() != null) {
                int lineNumber = input.parser.currentTokenLocation().getLineNr();
                try {
                    values.add(valueReader.apply(input));
                } catch (ShuntException e) {
                    throw new ShuntException(e.getCode(), "the value at line=" + lineNumber + ": " + e.getMessage());
                }
            }
            return values;
        });
    }

    private static <T> T parse(InputStream source, Function<JsonInput, T> reader) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), source)) {
            return reader.apply(new JsonInput(parser));
        } catch (JacksonException e) {
            TokenStreamLocation location = e.getLocation();
            String position = location == null || location.getLineNr() < 0
                    ? ""
                    : " at line=%d, column=%d".formatted(location.getLineNr(), location.getColumnNr());
            throw ShuntException.invalidArgument("malformed JSON" + position + ": " + e.getOriginalMessage());
        }
    }

    public boolean isNull() {
        return parser.hasToken(JsonToken.VALUE_NULL);
    }

    /** Returns the line of the current token, from 1. */
    public int getLineNumber() {
        return parser.currentTokenLocation().getLineNr();
    }

    public boolean isArray() {
        return parser.hasToken(JsonToken.START_ARRAY);
    }

    public boolean isEmptyString() {
        return parser.hasToken(JsonToken.VALUE_STRING) && parser.getStringLength() == 0;
    }

    /** Checks that the current value is an object. Call {@link #nextField} until it returns null. */
    public void beginObject() {
        expectToken(JsonToken.START_OBJECT, "an object");
    }

    /** Moves to the value of the next field and returns the field's name, or null at the end of the object. */
    public @Nullable String nextField() {
        String name = parser.nextName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }

    public @Nullable String readString() {
        if (isNull()) {
            return null;
        }
        return readRequiredString();
    }

    public String readRequiredString() {
        expectToken(JsonToken.VALUE_STRING, "a string");
        if (++stringCount > MAX_STRING_COUNT) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the JSON document is past the limit of %d strings, one for each 256 bytes of heap"
                            .formatted(MAX_STRING_COUNT));
        }
        return parser.getString();
    }

    /** Reads a string, of which an empty one counts as absent. */
    public @Nullable String readText() {
        String text = readString();
        return text == null || text.isEmpty() ? null : text;
    }

    /** Returns false if the value is absent. */
    public boolean readBoolean() {
        if (!isNull() && !parser.hasToken(JsonToken.VALUE_FALSE)) {
            expectToken(JsonToken.VALUE_TRUE, "true or false");
            return true;
        }
        return false;
    }

    /** Reads a number with an integer value, so {@code 1200.0} is valid and {@code 1200.5} is not. */
    public @Nullable Long readLong() {
        if (isNull()) {
            return null;
        }
        if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return parser.getLongValue();
        }
        expectNumber("an integer");
        try {
            return new BigDecimal(parser.getString()).longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw createTypeError("a 64-bit integer");
        }
    }

    /** Returns the text of a number or a boolean. */
    public String readLiteral() {
        if (!parser.currentToken().isBoolean()) {
            expectNumber("a number or a boolean");
        }
        return parser.getString();
    }

    public @Nullable Double readDouble() {
        if (isNull()) {
            return null;
        }
        expectNumber("a number");
        return parser.getDoubleValue();
    }

    public @Nullable Instant readTime() {
        String text = readText();
        if (text == null) {
            return null;
        }
        Instant time = Rfc3339.parseTime(text);
        if (time == null) {
            throw createTypeError("an RFC 3339 time such as 2027-01-07T10:15:30.120Z");
        }
        return time;
    }

    public <T> @Nullable T readOptional(Function<JsonInput, T> valueReader) {
        return isNull() ? null : valueReader.apply(this);
    }

    /** Reads an array. More than {@code maxCount} items are {@code LIMIT_EXCEEDED}. */
    public <T> @Nullable List<T> readList(int maxCount, Function<JsonInput, T> itemReader) {
        if (isNull()) {
            return null;
        }
        expectToken(JsonToken.START_ARRAY, "an array");
        List<T> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (items.size() == maxCount) {
                throw new ShuntException(
                        ErrorCode.LIMIT_EXCEEDED, "%s is past the limit of %d items".formatted(getPath(), maxCount));
            }
            items.add(itemReader.apply(this));
        }
        return items;
    }

    /** Returns {@code value}, or throws if the object that just ended lacks {@code field}. */
    public <T> T requireField(String field, @Nullable T value) {
        if (value == null) {
            throw createError(field + " is required");
        }
        return value;
    }

    /** Returns the error for the field that {@link #nextField} just returned. */
    public ShuntException createUnknownFieldError() {
        return createError("unknown field");
    }

    /** Returns {@code INVALID_ARGUMENT} with the path of the current value before {@code problem}. */
    public ShuntException createError(String problem) {
        String path = getPath();
        return ShuntException.invalidArgument(path.isEmpty() ? problem : path + ": " + problem);
    }

    /** Returns {@code INVALID_ARGUMENT} with the path and the current value. */
    public ShuntException createTypeError(String expected) {
        return createError("found " + describeValue() + ", expected " + expected);
    }

    private void expectNumber(String expected) {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            expectToken(JsonToken.VALUE_NUMBER_FLOAT, expected);
        }
    }

    private void expectToken(JsonToken token, String expected) {
        if (!parser.hasToken(token)) {
            throw createTypeError(expected);
        }
    }

    private String describeValue() {
        return switch (parser.currentToken()) {
            case null -> "no content";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> {
                String text = parser.getString();
                yield text.length() > MAX_QUOTED_LENGTH ? "a string of length=" + text.length() : '"' + text + '"';
            }
            default -> parser.getString();
        };
    }

    private String getPath() {
        StringBuilder path = new StringBuilder();
        for (TokenStreamContext context = parser.streamReadContext(); context != null; context = context.getParent()) {
            if (context.inArray() && context.hasCurrentIndex()) {
                path.insert(0, "[" + context.getCurrentIndex() + "]");
            } else if (context.inObject() && context.hasCurrentName()) {
                path.insert(0, "." + context.currentName());
            }
        }
        return path.indexOf(".") == 0 ? path.substring(1) : path.toString();
    }
}
