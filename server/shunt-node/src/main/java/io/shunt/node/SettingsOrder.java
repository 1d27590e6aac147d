package io.shunt.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shunt.node.config.ScorerConfig;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Puts the order of a scorer's settings into the digest, as a generated last entry of its class path. A copy of the scorers has that
 * file, so release 0.5.0, which ignores the order, computes the same digest from the copy.
 */
final class SettingsOrder {
    static final String FILE_NAME = "shunt-settings-order";

    private SettingsOrder() {}

    /** Returns the content of the entry: each key's index among the sorted keys. Fewer than two settings need no entry. */
    static Optional<byte[]> encodeOrder(ScorerConfig scorer) {
        if (scorer.settings().size() < 2) {
            return Optional.empty();
        }
        List<String> sortedKeys = scorer.settings().keySet().stream().sorted().toList();
        return Optional.of(scorer.settings().keySet().stream()
                .map(key -> Integer.toString(Collections.binarySearch(sortedKeys, key)))
                .collect(Collectors.joining(" "))
                .getBytes(US_ASCII));
    }

    /** Returns the keys, in their order, of the scorers that have several settings. */
    static List<String> listKeys(List<ScorerConfig> scorers) {
        return scorers.stream()
                .filter(scorer -> scorer.settings().size() > 1)
                .flatMap(scorer -> scorer.settings().keySet().stream())
                .toList();
    }

    static String getEntry(int scorerIndex) {
        return scorerIndex + "-order/" + FILE_NAME;
    }

    /** Removes the generated entries. A package's may be outdated, because its settings can be edited. */
    static List<ScorerConfig> removeEntries(List<ScorerConfig> scorers) {
        return scorers.stream()
                .map(scorer -> scorer.withClassPath(scorer.classPath().stream()
                        .filter(entry -> !entry.endsWith("-order/" + FILE_NAME))
                        .toList()))
                .toList();
    }
}
