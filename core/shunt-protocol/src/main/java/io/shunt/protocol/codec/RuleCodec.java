package io.shunt.protocol.codec;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.RuleRecord;
import java.util.List;
import java.util.function.BiConsumer;

/** Converts rules and conditions to and from their wire and stored form. It does not validate them. */
public final class RuleCodec {
    private static final int MAX_QUOTED_LENGTH = 64;

    private RuleCodec() {}

    public static RuleRecord encode(Rule rule) {
        if (rule.action() == null) {
            // It would otherwise be published as inspect.
            throw ShuntException.invalidArgument("rule \"" + rule.id() + "\": action is required");
        }
        return RuleRecord.newBuilder()
                .setId(checkText(rule.id()))
                .setBlocks(rule.action() == Action.BLOCK)
                .setNote(checkText(rule.note()))
                .setConditions(encode(rule.conditions()))
                .setSource(checkText(rule.source()))
                .setIsShadow(rule.mode() == RuleMode.SHADOW)
                .build();
    }

    public static ConditionsRecord encode(Conditions conditions) {
        // addAll would allocate a list for each absent condition.
        ConditionsRecord.Builder record = ConditionsRecord.newBuilder();
        addItems(conditions.party(), record, ConditionsRecord.Builder::addParty);
        addItems(conditions.keyword(), record, ConditionsRecord.Builder::addKeyword);
        addItems(conditions.hsPrefix(), record, ConditionsRecord.Builder::addHsPrefix);
        addItems(conditions.origin(), record, ConditionsRecord.Builder::addOrigin);
        addItems(conditions.destination(), record, ConditionsRecord.Builder::addDestination);
        addItems(conditions.unNumber(), record, ConditionsRecord.Builder::addUnNumber);
        addItems(conditions.missing(), record, ConditionsRecord.Builder::addMissing);
        addItems(conditions.exceptParty(), record, ConditionsRecord.Builder::addExceptParty);
        addItems(conditions.parcel(), record, ConditionsRecord.Builder::addParcel);
        if (conditions.minWeightG() != null) {
            record.setMinWeightG(conditions.minWeightG());
        }
        if (conditions.maxWeightG() != null) {
            record.setMaxWeightG(conditions.maxWeightG());
        }
        if (conditions.minValueCents() != null) {
            record.setMinValueCents(conditions.minValueCents());
        }
        if (conditions.maxValueCents() != null) {
            record.setMaxValueCents(conditions.maxValueCents());
        }
        if (conditions.scorer() != null) {
            record.setScorer(conditions.scorer());
        }
        if (conditions.minScore() != null) {
            record.setMinScore(conditions.minScore());
        }
        return record.setMatch(
                        ConditionsRecord.NameMatch.valueOf(conditions.match().name()))
                .build();
    }

    private static void addItems(
            List<String> items, ConditionsRecord.Builder record, BiConsumer<ConditionsRecord.Builder, String> adder) {
        for (int index = 0; index < items.size(); index++) {
            adder.accept(record, checkText(items.get(index)));
        }
    }

    /** Protobuf would encode an unpaired surrogate as a question mark. */
    private static String checkText(String text) {
        int index = ScanCodec.findUnpairedSurrogate(text);
        if (index >= 0) {
            throw ShuntException.invalidArgument("a rule or where has an unpaired surrogate at index=%d, after \"%s\""
                    .formatted(index, text.substring(Math.max(0, index - MAX_QUOTED_LENGTH), index)));
        }
        return text;
    }

    public static Rule decode(RuleRecord record) {
        return new Rule(
                record.getId(),
                record.getBlocks() ? Action.BLOCK : Action.INSPECT,
                record.getNote(),
                decode(record.getConditions()),
                record.getSource(),
                record.getIsShadow() ? RuleMode.SHADOW : RuleMode.ENFORCE);
    }

    public static Conditions decode(ConditionsRecord record) {
        return new Conditions(
                record.getPartyList(),
                record.getKeywordList(),
                record.getHsPrefixList(),
                record.getOriginList(),
                record.getDestinationList(),
                record.getUnNumberList(),
                record.hasMinWeightG() ? record.getMinWeightG() : null,
                record.hasMaxWeightG() ? record.getMaxWeightG() : null,
                record.hasMinValueCents() ? record.getMinValueCents() : null,
                record.hasMaxValueCents() ? record.getMaxValueCents() : null,
                record.hasScorer() ? record.getScorer() : null,
                record.hasMinScore() ? record.getMinScore() : null,
                record.getMissingList(),
                record.getExceptPartyList(),
                record.getParcelList(),
                decodeMatch(record.getMatchValue()));
    }

    static NameMatch decodeMatch(int number) {
        return switch (number) {
            case ConditionsRecord.NameMatch.TOKENS_VALUE -> NameMatch.TOKENS;
            case ConditionsRecord.NameMatch.WHOLE_NAME_VALUE -> NameMatch.WHOLE_NAME;
            case ConditionsRecord.NameMatch.FUZZY_VALUE -> NameMatch.FUZZY;
            default -> throw ShuntException.invalidArgument("match=" + number + " is unknown");
        };
    }
}
