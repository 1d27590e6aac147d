package io.shunt.query.execution.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowArchiveTest {
    private final Random random = new Random(1);
    private final RowArchive archive = new RowArchive();

    @Test
    void returnsEqualCopiesOfRowsThatWereArchivedInAnyOrder() {
        List<Row> rows = addJoinedRows(RowArchive.HEAP_ROW_COUNT + 3_000);
        Collections.shuffle(rows, random);
        rows.forEach(archive::archiveRow);

        for (Row row : rows) {
            Row copy = archive.get(row.index);
            assertThat(copy).isNotSameAs(row);
            assertThat(describeRow(copy)).isEqualTo(describeRow(row));
        }
        archive.freeNativeMemory();
        assertThatThrownBy(archive::getLast).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void allocatesNoNativeMemoryForASmallSweep() {
        addJoinedRows(RowArchive.HEAP_ROW_COUNT).forEach(archive::archiveRow);

        assertThat(archive.hasNativeMemory()).isFalse();
    }

    private List<Row> addJoinedRows(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            byte[] payload = new byte[random.nextInt(index % 100 == 0 ? 80_000 : 300)];
            random.nextBytes(payload);
            var row = new Row(
                    random.nextLong(),
                    random.nextLong(),
                    ByteString.copyFrom(payload),
                    random.nextInt(),
                    random.ints(2).toArray());
            row.index = index;
            row.state = Row.State.JOINED;
            row.knownScorers = ScorerSet.ofFirst(row.scores.length);
            row.demand = ScorerDemand.NONE.addRules(0, 1 + row.index % 2);
            row.match = new RuleMatcher.Match(Verdict.BLOCK, List.of("rule-" + index));
            row.blockingRuleCount = index;
            archive.add(row);
        }
        return new ArrayList<>(archive);
    }

    private static List<Object> describeRow(Row row) {
        return List.of(
                row.getKey(),
                row.payload,
                row.streamHash,
                List.of(row.scores[0], row.scores[1]),
                row.index,
                row.state,
                row.knownScorers,
                row.getCountedMatch());
    }
}
