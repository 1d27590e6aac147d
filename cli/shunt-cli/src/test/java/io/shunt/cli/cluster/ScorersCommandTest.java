package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ScorerVersionStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScorersCommandTest {
    private static final List<String> BOTH_WORKERS = List.of("rule-0", "rule-1");

    @Test
    void selectsANewDigestByDefaultButNeverTheEarlierOne() {
        assertThat(ScorersCommand.findNewDigest(List.of(
                        createConfigured("old", true, BOTH_WORKERS, "rule-1"),
                        createConfigured("new", false, List.of("rule-0"), "rule-0"))))
                .isEqualTo("new");
        assertThatThrownBy(() -> ScorersCommand.findNewDigest(List.of(
                        createConfigured("new", true, List.of("rule-0"), "rule-0"),
                        createConfigured("old", false, BOTH_WORKERS, "rule-1"))))
                .hasMessageContaining("digest=old was active earlier");
    }

    @Test
    void selectsAPublishedDigestByDefaultButNeverThatOfAnOutdatedClusterFile() {
        assertThat(ScorersCommand.findNewDigest(
                        List.of(createConfigured("old", true, BOTH_WORKERS, "rule-0"), createPublished("new", false))))
                .isEqualTo("new");
        assertThatThrownBy(() -> ScorersCommand.findNewDigest(
                        List.of(createPublished("new", true), createConfigured("old", false, BOTH_WORKERS, "rule-0"))))
                .hasMessageContaining("no new version");
    }

    private static ScorerVersionStatus createConfigured(
            String digest, boolean isActive, List<String> holderIds, String configuredId) {
        return new ScorerVersionStatus(
                digest,
                List.of("risk"),
                List.of(),
                isActive,
                false,
                isActive,
                isActive,
                holderIds,
                List.of(),
                List.of(configuredId),
                Map.of());
    }

    private static ScorerVersionStatus createPublished(String digest, boolean isActive) {
        return new ScorerVersionStatus(
                digest,
                List.of("risk"),
                List.of(),
                isActive,
                true,
                true,
                isActive,
                BOTH_WORKERS,
                List.of(),
                List.of(),
                Map.of());
    }
}
