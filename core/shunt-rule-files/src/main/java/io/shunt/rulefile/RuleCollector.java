package io.shunt.rulefile;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.rules.RuleField;
import io.shunt.rules.RuleValidator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Validates the rules of a file as they are read, and collects the errors with their positions. */
final class RuleCollector {
    private static final int MAX_ERROR_COUNT = 10;

    private final List<String> scorerNames;
    private final String positionName;
    private final List<Rule> rules = new ArrayList<>();
    private final Map<String, Long> positionsById = new HashMap<>();
    private final List<String> errors = new ArrayList<>();

    /** {@code positionName} is what errors call a position, such as "line". */
    RuleCollector(List<String> scorerNames, String positionName) {
        this.scorerNames = scorerNames;
        this.positionName = positionName;
    }

    /** Adds the rule, or records why it is invalid. Throws if there are too many rules or errors. */
    void add(long position, Supplier<Rule> parser) {
        if (rules.size() == Limits.MAX_RULE_COUNT) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "the file has more than " + Limits.MAX_RULE_COUNT + " rules");
        }
        try {
            Rule rule = parser.get();
            RuleValidator.validate(rule, scorerNames);
            Long previousPosition = positionsById.putIfAbsent(rule.id(), position);
            if (previousPosition != null) {
                throw RuleField.ID.createError(rule.id(), "is a duplicate of " + positionName + " " + previousPosition);
            }
            rules.add(rule);
        } catch (ShuntException e) {
            addError(position, e.getMessage());
        }
    }

    /** Records an error. Throws if there are too many. */
    void addError(long position, String problem) {
        errors.add(formatError(position, problem));
        if (errors.size() == MAX_ERROR_COUNT) {
            throw createError(position, "stopped after " + MAX_ERROR_COUNT + " errors");
        }
    }

    /** Returns an error that ends the parse, with the errors recorded before it. */
    ShuntException createError(long position, String problem) {
        errors.add(formatError(position, problem));
        return ShuntException.invalidArgument(String.join("\n", errors));
    }

    /** Returns the rules in file order, or throws the recorded errors. */
    List<Rule> getRules() {
        if (!errors.isEmpty()) {
            throw ShuntException.invalidArgument(String.join("\n", errors));
        }
        return rules;
    }

    private String formatError(long position, String problem) {
        return positionName + " " + position + ": " + problem;
    }
}
