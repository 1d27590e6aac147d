package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainRecordsTest {
    @Test
    void undoesEachAbandonedDrainOfItsClusterUntilThatSucceeds(@TempDir Path directory) throws IOException {
        var records = new DrainRecords(directory, 1);
        records.createRecord(List.of("rule-0", "intake-0")).close();
        new DrainRecords(directory, 2).createRecord(List.of("rule-1")).close();
        List<String> undrainedIds = new ArrayList<>();

        try (var _ = records.createRecord(List.of("rule-2"))) {
            assertThatThrownBy(() -> records.undoAbandonedDrains(_ -> {
                        throw new IllegalStateException("the catalog is unavailable");
                    }))
                    .hasMessage("the catalog is unavailable");
            records.undoAbandonedDrains(undrainedIds::addAll);
            records.undoAbandonedDrains(undrainedIds::addAll);
        }

        assertThat(undrainedIds).containsExactly("rule-0", "intake-0");
    }
}
