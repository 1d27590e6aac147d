package io.shunt.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.RowVerdict;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowVerdictCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void encodesWhatTheProtobufParserReads(int length) {
        String text = "€".repeat(length);
        EncodedScan scan = EncodedScan.of(
                Scan.builder("intake-0", "7", Instant.EPOCH, text).build());
        List<String> ruleIds = Collections.nCopies(3, text);
        var match = new RuleMatcher.Match(Verdict.BLOCK, ruleIds);

        RowVerdict row = RowVerdictCodec.decode(new RowVerdictCodec()
                .encode(scan.key(), scan.payload(), new int[] {Integer.MIN_VALUE, 5, 0}, ScorerSet.of(1), match, true));

        assertThat(row)
                .isEqualTo(RowVerdict.newBuilder()
                        .setKeyHigh(scan.key().high())
                        .setKeyLow(scan.key().low())
                        .setStation("intake-0")
                        .setId("7")
                        .setParcel(text)
                        .setBlocked(true)
                        .addAllRuleIds(ruleIds)
                        .addOmittedScorerIndexes(1)
                        .addScores(Integer.MIN_VALUE)
                        .addScores(0)
                        .setScan(scan.payload())
                        .build());
        assertThat(RowVerdictCodec.decodeScores(row)).containsExactly(Integer.MIN_VALUE, null, 0);
    }
}
