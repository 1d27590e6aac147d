package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScanFields;
import java.util.List;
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
        return scan -> rules.matches(0, ScanFeatures.load(scan, NO_SCORES, filter));
    }

    /** Throws what {@link #compile} throws, in a fraction of its time. */
    public static void validate(Conditions where) {
        parseConditions(where);
    }

    private static CompiledConditions parseConditions(Conditions where) {
        if (where.minScore() != null || where.scorer() != null) {
            throw ShuntException.invalidArgument("where: min_score and scorer are not allowed");
        }
        try {
            return new CompiledConditions(where, List.of());
        } catch (ShuntException e) {
            throw new ShuntException(e.getCode(), "where: " + e.getMessage());
        }
    }
}
