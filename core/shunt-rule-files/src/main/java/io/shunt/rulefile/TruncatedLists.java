package io.shunt.rulefile;

import io.shunt.rules.RuleField;
import io.shunt.rules.format.ListCell;
import io.shunt.rules.format.SpreadsheetValues;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Recognizes a list that a spreadsheet has cut, even if a later edit has changed the length of its cell. */
public final class TruncatedLists {
    /** Fewer items are often removed on purpose, so they count only if the first has left a fragment. */
    private static final int MIN_LOST_ITEM_COUNT = 3;

    /** To add to a full cell, its author first removes text, usually at its end. */
    private static final int EDITED_END_ITEM_COUNT = 100;

    private TruncatedLists() {}

    /** Returns whether {@code imported} has one of the last items of {@code stored} that fit into a cell, and at most a tenth of the others. */
    public static boolean isTruncated(RuleField field, List<String> stored, List<String> imported) {
        // Escapes at most double an item's length.
        if (stored.stream().mapToInt(item -> 2 * item.length() + 1).sum()
                < SpreadsheetValues.MAX_CELL_LENGTHS.getFirst()) {
            return false;
        }
        List<String> items = stored.stream().map(RuleField::strip).toList();
        return SpreadsheetValues.MAX_CELL_LENGTHS.stream()
                .anyMatch(maxLength -> endsAt(countFittingItems(field, items, maxLength), items, imported));
    }

    private static int countFittingItems(RuleField field, List<String> items, int maxLength) {
        int count = items.size();
        for (int length = CellText.format(field, items).length(); length > maxLength; count--) {
            length -= ListCell.format(field, List.of(items.get(count - 1))).length() + 1;
        }
        return count;
    }

    private static boolean endsAt(int keptCount, List<String> stored, List<String> imported) {
        List<String> lostItems = stored.subList(keptCount, stored.size());
        List<String> endItems = stored.subList(Math.max(0, keptCount - EDITED_END_ITEM_COUNT), keptCount);
        if (lostItems.isEmpty() || endItems.stream().noneMatch(imported::contains)) {
            return false;
        }
        Set<String> furtherItems = new HashSet<>(imported);
        stored.subList(0, keptCount).forEach(furtherItems::remove);
        // An author may complete the first lost item from its fragment, and add a few others again.
        furtherItems.remove(lostItems.getFirst());
        return lostItems.stream().filter(furtherItems::contains).count() <= lostItems.size() / 10
                && !imported.containsAll(lostItems)
                && (lostItems.size() >= MIN_LOST_ITEM_COUNT
                        || furtherItems.stream().anyMatch(lostItems.getFirst()::startsWith));
    }
}
