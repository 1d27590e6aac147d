package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ScorerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileScorerArchiveTest {
    private static final List<ScorerConfig> SCORERS = createScorers("v1");

    @TempDir
    private Path directory;

    private ScorerArchive archive;
    private long digest;

    @BeforeEach
    void addFirstVersion() throws IOException {
        Files.writeString(directory.resolve("model.jar"), "code");
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("data")).resolve("weights"),
                Files.writeString(directory.resolve("weights"), "1"));
        archive = new FileScorerArchive(directory.resolve("archive"));
        digest = archive.addVersion(SCORERS, directory).digest();
    }

    @Test
    void digestCoversCodeDataAndSettingsButNotTheirLocation() throws IOException {
        assertThat(ScorerDigests.computeDigest(SCORERS, directory)).isEqualTo(digest);
        List<Long> digests = new ArrayList<>(List.of(
                digest, archive.addVersion(createScorers("v2"), directory).digest()));
        for (String name : List.of("model.jar", "weights")) {
            Files.writeString(directory.resolve(name), "2");
            digests.add(archive.addVersion(SCORERS, directory).digest());
        }
        assertThat(digests).doesNotHaveDuplicates();
    }

    @Test
    void keepsAVersionUntilItIsNoLongerRetained() throws IOException {
        long standInDigest = archive.addVersion(List.of(ScorerConfig.createStandIn("risk", 0)), directory)
                .digest();
        Files.delete(directory.resolve("model.jar"));
        assertThat(archive.findVersion(digest)
                        .orElseThrow()
                        .scorers()
                        .getFirst()
                        .settings())
                .isEqualTo(SCORERS.getFirst().settings());

        archive.retainVersions(Set.of(standInDigest));
        assertThat(archive.findVersion(digest)).isEmpty();
        assertThat(archive.findVersion(standInDigest)).isPresent();
    }

    @Test
    void listedDataFileIsAResourceOfItsCopyAndItsNameIsInTheDigest() throws IOException {
        ScorerArchive.Version version =
                archive.addVersion(List.of(SCORERS.getFirst().withClassPath(List.of("weights"))), directory);
        Files.move(directory.resolve("weights"), directory.resolve("renamed"));

        try (var loader = new ScorerClassLoader(version.scorers().getFirst().classPath(), version.baseDirectory())) {
            assertThat(loader.getResourceAsStream("weights")).hasContent("1");
        }
        assertThat(ScorerDigests.computeDigest(
                        List.of(SCORERS.getFirst().withClassPath(List.of("renamed"))), directory))
                .isNotEqualTo(version.digest());
    }

    @Test
    void eachOrderOfSettingsHasItsOwnDigestAndCopy() throws IOException {
        var random = new Random(1);
        Map<Long, List<String>> keysByDigest = new HashMap<>();
        Set<List<String>> keyOrders = new HashSet<>();
        for (int iteration = 0; iteration < 20; iteration++) {
            List<String> keys = new ArrayList<>(List.of("93", "930630", "a"));
            Collections.shuffle(keys, random);
            keyOrders.add(keys);
            keysByDigest.put(
                    archive.addVersion(createOrderedScorers(keys), directory).digest(), keys);
        }

        assertThat(keysByDigest.values()).containsExactlyInAnyOrderElementsOf(keyOrders);
        for (Map.Entry<Long, List<String>> entry : keysByDigest.entrySet()) {
            ScorerArchive.Version version = archive.findVersion(entry.getKey()).orElseThrow();
            assertThat(version.scorers().getFirst().settings().keySet()).containsExactlyElementsOf(entry.getValue());
            assertThat(archive.findVersion(version.unorderedDigest())).isEmpty();
        }
    }

    @Test
    void earlierDigestLeavesOnlyTheOrderOfSeveralSettingsOpen() throws IOException {
        ScorerArchive.Version several = archive.addVersion(createOrderedScorers(List.of("b", "a")), directory);
        ScorerArchive.Version single = archive.addVersion(createOrderedScorers(List.of("a")), directory);

        assertThat(several.hasSettingsOrderOf(several.digest())).isTrue();
        assertThat(several.hasSettingsOrderOf(several.unorderedDigest())).isFalse();
        assertThat(single.hasSettingsOrderOf(single.legacyDigest())).isTrue();
    }

    @Test
    void releaseThatIgnoresTheOrderComputesTheSameDigestFromACopy() throws IOException {
        ScorerArchive.Version version = archive.addVersion(createOrderedScorers(List.of("b", "a")), directory);
        Path copy = version.baseDirectory();
        // Under another directory name, the generated entry is an ordinary data file, as it is for release 0.5.0.
        Files.move(copy.resolve("0-order"), copy.resolve("data"));
        Path manifest = copy.resolve(FileScorerArchive.MANIFEST_NAME);
        Files.writeString(manifest, Files.readString(manifest).replace("0-order/", "data/"));

        assertThat(ScorerDigests.describeVersion(ClusterFile.readScorers(manifest, "manifest"), copy)
                        .unorderedDigest())
                .isEqualTo(version.digest());
    }

    private static List<ScorerConfig> createOrderedScorers(List<String> keys) {
        Map<String, String> settings = new LinkedHashMap<>();
        keys.forEach(key -> settings.put(key, "1"));
        return List.of(ScorerConfig.createForClass("risk", "a.B", List.of("model.jar"), settings));
    }

    @Test
    void refusesADamagedCopy() throws IOException {
        ScorerArchive.Version version = archive.findVersion(digest).orElseThrow();
        Files.writeString(
                version.baseDirectory()
                        .resolve(version.scorers().getFirst().classPath().getFirst()),
                "coda");

        assertThatThrownBy(() -> archive.findVersion(digest)).hasMessageContaining("does not match its digest");
    }

    @Test
    void standInHasTheDigestThatExistingCatalogsStore() throws IOException {
        assertThat(ScorerDigests.computeDigest(List.of(ScorerConfig.createStandIn("risk", 5)), directory))
                .isEqualTo(0x493da077a0bcc90fL);
    }

    private static List<ScorerConfig> createScorers(String model) {
        return List.of(ScorerConfig.createForClass(
                "risk", "a.B", List.of("model.jar", "data"), Map.of("model", model, "empty", "", "number", "1.50")));
    }
}
