package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.ShuntException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Validated conditions with parsed terms and bounds. {@link RuleStore} normalizes their text and evaluates them. */
final class CompiledConditions {
    private static final long[] NO_TERMS = {};

    final List<String> party;
    final NameMatch match;
    final List<String> keyword;
    final List<String> exceptParty;
    final long[] sortedTerms;
    final Bounds bounds;

    /** Throws {@link ShuntException} if a condition is invalid. */
    CompiledConditions(Conditions conditions, List<String> scorerNames) {
        int termCount = conditions.unNumber().size()
                + conditions.hsPrefix().size()
                + conditions.origin().size()
                + conditions.destination().size()
                + conditions.missing().size();
        int itemCount = termCount
                + conditions.party().size()
                + conditions.exceptParty().size()
                + conditions.keyword().size();
        if (itemCount > RuleValidator.MAX_ITEM_COUNT) {
            throw ShuntException.invalidArgument(
                    "lists have item_count=%d, expected at most %d".formatted(itemCount, RuleValidator.MAX_ITEM_COUNT));
        }
        party = conditions.party();
        exceptParty = conditions.exceptParty();
        keyword = conditions.keyword();
        Phrases.validate(RuleField.PARTY, party);
        Phrases.validate(RuleField.EXCEPT_PARTY, exceptParty);
        Phrases.validate(RuleField.KEYWORD, keyword);
        if (party.isEmpty() && !exceptParty.isEmpty()) {
            throw RuleField.EXCEPT_PARTY.createError(exceptParty.getFirst(), "requires party");
        }
        match = conditions.match();
        if (party.isEmpty() && match != NameMatch.TOKENS) {
            throw RuleField.MATCH.createError(RuleField.formatConstant(match), "requires party");
        }
        sortedTerms = termCount == 0 ? NO_TERMS : new long[termCount];
        int index = addTerms(0, RuleField.UN_NUMBER, conditions.unNumber(), Terms::parseUnNumber);
        index = addTerms(index, RuleField.HS_PREFIX, conditions.hsPrefix(), Terms::parseHsPrefix);
        index = addTerms(index, RuleField.ORIGIN, conditions.origin(), item -> Terms.parseCountry(Terms.ORIGIN, item));
        index = addTerms(
                index,
                RuleField.DESTINATION,
                conditions.destination(),
                item -> Terms.parseCountry(Terms.DESTINATION, item));
        addTerms(index, RuleField.MISSING, conditions.missing(), Terms::parseMissingField);
        Arrays.sort(sortedTerms);
        bounds = Bounds.compile(conditions, scorerNames);
    }

    /** Stores the terms from {@code startIndex}, and returns the index after the last. */
    private int addTerms(int startIndex, RuleField field, List<String> items, ToLongFunction<String> parser) {
        for (int index = 0; index < items.size(); index++) {
            RuleValidator.validateText(field, items.get(index), RuleValidator.MAX_ITEM_LENGTH);
            sortedTerms[startIndex + index] = parser.applyAsLong(items.get(index));
        }
        return startIndex + items.size();
    }

    boolean isEmpty() {
        return party.isEmpty() && keyword.isEmpty() && sortedTerms.length == 0 && bounds.isUnbounded();
    }
}
