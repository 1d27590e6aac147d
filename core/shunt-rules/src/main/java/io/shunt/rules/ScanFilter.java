package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.wire.ScanRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The {@code where} of a sweep. */
public final class ScanFilter {
    private static final int[] NO_SCORES = {};

    private ScanFilter() {}

    /**
     * Returns a thread-safe predicate, which selects every scan if there is no condition. Its time per scan is
     * logarithmic in the sizes of the lists.
     *
     * @throws ShuntException if a condition is invalid or tests a score
     */
    public static Predicate<ScanFields> compile(Conditions where) {
        var rules = new RuleStore(1);
        rules.add("where", /* blocks= */ false, parseConditions(where));
        KeyFilter filter = KeyFilter.create(rules, () -> {});
        Set<String> parcels = new HashSet<>(where.parcel());
        return scan -> (parcels.isEmpty() || parcels.contains(scan.getText(ScanRecord.PARCEL_FIELD_NUMBER)))
                && rules.matches(0, ScanFeatures.load(scan, NO_SCORES, filter));
    }

    /** Throws what {@link #compile} throws, in a fraction of its time. */
    public static void validate(Conditions where) {
        parseConditions(where);
    }

    private static CompiledConditions parseConditions(Conditions where) {
        if (where.minScore() != null || where.scorer() != null) {
            throw ShuntException.invalidArgument("where: min_score and scorer are not allowed");
        }
        if (where.parcel().contains("")) {
            throw ShuntException.invalidArgument("where: parcel has an empty item");
        }
        try {
            return new CompiledConditions(where, List.of());
        } catch (ShuntException e) {
            throw new ShuntException(e.getCode(), "where: " + e.getMessage());
        }
    }
}
