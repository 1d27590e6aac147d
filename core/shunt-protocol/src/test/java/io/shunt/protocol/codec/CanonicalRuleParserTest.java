package io.shunt.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CanonicalRuleParserTest {
    static List<Rule> createRules() {
        Conditions everyCondition = Conditions.builder()
                .party("Großmann Søn", "", "北京 \uD83D\uDE00", "\uFFFD")
                .keyword("ivory", "horn")
                .hsPrefix("0507")
                .origin("NA")
                .destination("GB")
                .unNumber("UN3480")
                .minWeightG(0L)
                .maxWeightG(Long.MAX_VALUE)
                .minValueCents(127L)
                .maxValueCents(128L)
                .scorer("")
                .minScore(Integer.MAX_VALUE)
                .missing("hs_code")
                .exceptParty("Nora Berg")
                .match(NameMatch.FUZZY)
                .build();
        return List.of(
                new Rule("all", Action.BLOCK, "n".repeat(130), everyCondition, "ofac", RuleMode.SHADOW),
                new Rule(
                        "a",
                        Action.INSPECT,
                        "n",
                        Conditions.builder().minScore(1).build()),
                new Rule("", Action.INSPECT, "", Conditions.builder().build()));
    }

    @ParameterizedTest
    @MethodSource("createRules")
    void parsesWhatTheCodecEncodes(Rule rule) {
        assertThat(CanonicalRuleParser.parse(encode(rule))).isEqualTo(rule);
    }

    @ParameterizedTest
    @MethodSource("createRules")
    void acceptsEditedBytesOnlyIfTheyAreCanonical(Rule rule) {
        ByteString encoded = encode(rule);
        for (int index = 0; index < encoded.size(); index++) {
            ByteString prefix = encoded.substring(0, index);
            ByteString suffix = encoded.substring(index + 1);
            assertRejectedOrCanonical(prefix);
            assertRejectedOrCanonical(prefix.concat(suffix));
            // A longer encoding of the same varint.
            assertRejectedOrCanonical(
                    prefix.concat(toBytes(encoded.byteAt(index) | 0x80, 0)).concat(suffix));
            for (int value = 0; value < 256; value++) {
                assertRejectedOrCanonical(prefix.concat(toBytes(value)).concat(suffix));
                assertRejectedOrCanonical(prefix.concat(toBytes(value, 0)).concat(encoded.substring(index)));
            }
        }
        assertThat(CanonicalRuleParser.parse(encoded.concat(toBytes(0x78, 1)))).isNull();
    }

    /** The content hash of a stored version covers these bytes. */
    @Test
    void encodesNoFieldAtItsDefault() {
        var rule =
                new Rule("a", Action.BLOCK, "", Conditions.builder().party("b").build());

        assertThat(encode(rule)).isEqualTo(toBytes(0x0A, 1, 'a', 0x10, 1, 0x22, 3, 0x0A, 1, 'b'));
    }

    @Test
    void leavesNegativeNumbersToTheProtobufParser() {
        Rule rule = new Rule(
                "a", Action.BLOCK, "", Conditions.builder().minScore(-1).build());

        assertThat(CanonicalRuleParser.parse(encode(rule))).isNull();
        assertThat(CatalogCodec.decodeRule(encode(rule))).isEqualTo(rule);
    }

    private static void assertRejectedOrCanonical(ByteString bytes) {
        Rule rule = CanonicalRuleParser.parse(bytes);
        if (rule != null) {
            assertThat(encode(rule)).isEqualTo(bytes);
        }
    }

    private static ByteString encode(Rule rule) {
        return RuleCodec.encode(rule).toByteString();
    }

    private static ByteString toBytes(int... values) {
        byte[] bytes = new byte[values.length];
        for (int index = 0; index < values.length; index++) {
            bytes[index] = (byte) values[index];
        }
        return ByteString.copyFrom(bytes);
    }
}
