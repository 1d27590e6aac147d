package io.shunt.rulefile;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.rules.RuleField;
import io.shunt.rules.format.ListCell;
import io.shunt.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncatedListsTest {
    /** Each takes 16 characters with its escape and separator, so exactly 2,048 fit into Excel's cell. */
    private static final List<String> NAMES = IntStream.range(1_000, 6_000)
            .mapToObj(index -> "Velmatek; " + index)
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {32_767, 65_535})
    void findsACutAtEachOffsetOfAnItemAfterAnEdit(int maxLength) {
        for (int padding = 0; padding < 16; padding++) {
            String cell = "x".repeat(padding) + ListCell.format(RuleField.PARTY, NAMES);
            List<String> edited = ListCell.parse(RuleField.PARTY, "Added|" + cell.substring(0, maxLength));

            assertThat(isTruncated(ListCell.parse(RuleField.PARTY, cell), edited))
                    .as("padding=%d", padding)
                    .isTrue();
        }
    }

    @Test
    void findsACutInTheLastItem() {
        String cell = "Quorvane|" + ListCell.format(RuleField.PARTY, NAMES.subList(0, 2_048));

        assertThat(isTruncated(
                        ListCell.parse(RuleField.PARTY, cell),
                        ListCell.parse(RuleField.PARTY, cell.substring(0, 32_767) + "|Added")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_047, 1_949})
    void findsACutAlthoughItemsBeforeItWereRemoved(int keptCount) {
        assertThat(isTruncated(NAMES, NAMES.subList(0, keptCount))).isTrue();
    }

    @Test
    void findsACutAlthoughALostItemWasAddedAgain() {
        List<String> imported = new ArrayList<>(NAMES.subList(0, 2_047));
        imported.add(NAMES.getLast());

        assertThat(isTruncated(NAMES, imported)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_052, 5_000})
    void findsACutAlthoughItsFragmentWasCompleted(int storedCount) {
        assertThat(isTruncated(NAMES.subList(0, storedCount), NAMES.subList(0, 2_049)))
                .isTrue();
    }

    @Test
    void findsACutInAnItemThatRepeatsAnEarlierOne() {
        List<String> stored = new ArrayList<>(NAMES);
        stored.set(2_048, NAMES.getFirst());

        assertThat(isTruncated(stored, NAMES.subList(0, 2_048))).isTrue();
    }

    @Test
    void knownIssueMissesACutIfTheKeptItemsWereRespelled() {
        List<String> imported = NAMES.subList(0, 2_047).stream()
                .map(name -> name.toUpperCase(Locale.ROOT))
                .toList();

        KnownIssue.expectFailure(
                "isTruncated",
                () -> assertThat(isTruncated(NAMES, imported)).as("isTruncated").isTrue());
    }

    @Test
    void acceptsOtherRemovals() {
        assertThat(isTruncated(NAMES.subList(0, 2_050), NAMES.subList(0, 2_049)))
                .isFalse();
        assertThat(isTruncated(NAMES, NAMES.subList(100, 5_000))).isFalse();
        assertThat(isTruncated(NAMES, NAMES.subList(0, 1_948))).isFalse();
        assertThat(isTruncated(NAMES, NAMES.subList(0, 2_400))).isFalse();
        assertThat(isTruncated(NAMES.subList(0, 2_050), NAMES.subList(0, 2_048)))
                .isFalse();
        assertThat(isTruncated(NAMES, List.of())).isFalse();
    }

    private static boolean isTruncated(List<String> stored, List<String> imported) {
        return TruncatedLists.isTruncated(RuleField.PARTY, stored, imported);
    }
}
