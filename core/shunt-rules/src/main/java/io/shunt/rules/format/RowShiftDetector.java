package io.shunt.rules.format;

import io.shunt.rules.RuleField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a CSV row in which an unquoted separator may have moved the rest of a text into the next column. A row's surplus
 * empty fields alone are no error, because some programs end every row with a separator.
 */
final class RowShiftDetector {
    private final RuleTable table;
    private int headerFieldCount;
    private int firstRowFieldCount;

    RowShiftDetector(RuleTable table) {
        this.table = table;
    }

    /** Takes each row of the file, before the table does. */
    @Nullable
    String findError(List<String> fields) {
        if (table.getColumnCount() == 0) {
            headerFieldCount = fields.size();
            return null;
        }
        if (fields.stream().allMatch(RowShiftDetector::isBlank)) {
            return null;
        }
        if (firstRowFieldCount == 0) {
            firstRowFieldCount = fields.size();
        }
        if (fields.size() <= table.getColumnCount() || fields.size() == headerFieldCount) {
            return null;
        }
        boolean isLongerThanOthers = fields.size() > firstRowFieldCount;
        boolean hasSpaceAfterEachSeparator = fields.get(1).startsWith(" ");
        for (int index = 1; index < table.getColumnCount(); index++) {
            String previous = fields.get(index - 1);
            String field = fields.get(index);
            if (isFreeText(table.getField(index - 1))
                    && !isBlank(previous)
                    && !isBlank(field)
                    && (isLongerThanOthers || (field.startsWith(" ") && !hasSpaceAfterEachSeparator))) {
                return "the row has %d fields and the header %d, so %s and %s may be one text; put it in quotes, or remove the row's trailing separators"
                        .formatted(fields.size(), headerFieldCount, RuleField.quote(previous), RuleField.quote(field));
            }
        }
        return null;
    }

    private static boolean isFreeText(@Nullable RuleField field) {
        return field != null && (field.getType() == RuleField.Type.LIST || field == RuleField.NOTE);
    }

    private static boolean isBlank(String field) {
        return RuleField.strip(field).isEmpty();
    }
}
