package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.CanonicalRuleParser;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.UnknownFields;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.rules.RuleValidator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Resolves an edit, a replacement, a revert or a rollback to a {@link ResolvedChange}. It does not validate the rules. */
final class ChangeResolver {
    private ChangeResolver() {}

    /** Throws {@link ShuntException} if the request is invalid, or has a conflict that {@code base_version} cannot confirm. */
    static ResolvedChange resolveChange(
            ChangeBase base, ChangeRules options, RuleDelta requested, ChangeAuthor author) {
        if (restoresStoredRules(options) && requested.getSerializedSize() > 0) {
            throw ShuntException.invalidArgument("a revert or rollback takes no upsert or delete");
        }
        if (!options.getSource().isEmpty()) {
            RuleValidator.validateSource(options.getSource());
        }
        Map<String, ByteString> upsertById = encodeUpserts(requested, options.getSource());
        for (String id : requested.getDeletedIdsList()) {
            if (upsertById.containsKey(id)) {
                throw ShuntException.invalidArgument("id='%s' is in both upsert and delete".formatted(id));
            }
            if (base.rules().findRule(id).isEmpty()) {
                throw ShuntException.invalidArgument("delete has id='%s', which is not a rule".formatted(id));
            }
        }
        var change = new ResolvedChange(base.rules());
        switch (options.getKindCase()) {
            case KIND_NOT_SET -> upsertById.forEach(change::putRule);
            case REPLACE_ALL -> new ReplacementResolver(base, options, upsertById, change).resolveReplacement(author);
            case REVERT_VERSION -> resolveRevert(base, options.getRevertVersion(), change);
            case ROLLBACK_VERSION -> resolveRollback(base, options.getRollbackVersion(), change);
        }
        requested.getDeletedIdsList().forEach(id -> change.putRule(id, ByteString.EMPTY));
        return change;
    }

    /** Returns whether each upsert of the change comes from an earlier version. */
    static boolean restoresStoredRules(ChangeRules options) {
        return options.hasRevertVersion() || options.hasRollbackVersion();
    }

    /** Returns the canonical encodings. A rule without a source gets {@code source}. */
    static Map<String, ByteString> encodeUpserts(RuleDelta requested, String source) {
        Map<String, ByteString> upsertById = LinkedHashMap.newLinkedHashMap(requested.getUpsertsCount());
        for (ByteString requestedRule : requested.getUpsertsList()) {
            ByteString encoded = requestedRule;
            Rule rule = CanonicalRuleParser.parse(requestedRule);
            if (rule == null) {
                RuleRecord record = CatalogCodec.parse(RuleRecord.parser(), requestedRule);
                UnknownFields.checkAllFields(record);
                rule = RuleCodec.decode(record);
                encoded = RuleCodec.encode(rule).toByteString();
            }
            if (rule.source().isEmpty() && !source.isEmpty()) {
                encoded = RuleCodec.encode(rule.withSource(source)).toByteString();
            }
            if (upsertById.put(rule.id(), encoded) != null) {
                throw ShuntException.invalidArgument("upsert has more than one rule with id='%s'".formatted(rule.id()));
            }
        }
        return upsertById;
    }

    private static void resolveRevert(ChangeBase base, long version, ResolvedChange change) {
        change.setKind(ChangeIntent.Kind.KIND_RESTORATION);
        StoredVersion reverted = base.requireVersion(version);
        RuleTable before = base.getRulesAt(CatalogCodec.getPreviousVersion(reverted.getInfo()));
        RuleTable after = base.getRulesAt(version);
        List<String> ids = ChangeBase.streamChangedIds(reverted).toList();
        List<String> supersededIds = ids.stream()
                .filter(id -> !base.rules().findRule(id).equals(after.findRule(id)))
                .toList();
        if (!supersededIds.isEmpty()) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "version=%d cannot be reverted, because %s; revert the later versions first, or edit those rules"
                            .formatted(version, base.describeLastChanges(version, supersededIds)));
        }
        // A later author who restored or repeated the same content may rely on it.
        String laterChanges = base.describeLastChanges(version, ids);
        if (!laterChanges.isEmpty()) {
            change.addConflict("the revert undoes rules that later versions restored or repeated: " + laterChanges);
        }
        ids.forEach(id -> change.putRule(id, before.findRule(id)));
    }

    private static void resolveRollback(ChangeBase base, long version, ResolvedChange change) {
        change.setKind(ChangeIntent.Kind.KIND_RESTORATION);
        base.requireVersion(version);
        List<StoredVersion> undoneVersions = base.listVersionsAfter(version).stream()
                .filter(stored -> !stored.getDelta().isEmpty())
                .toList();
        RuleTable target = base.getRulesAt(version);
        for (RuleTable table : List.of(base.rules(), target)) {
            table.listIds().forEach(id -> change.putRule(id, target.findRule(id)));
        }
        if (!change.getEntries().isEmpty() && undoneVersions.getLast().getInfo().getVersion() != base.version()) {
            List<String> ids =
                    change.getEntries().stream().map(ResolvedChange.Entry::id).toList();
            change.addConflict(
                    "the rollback undoes more than the active version: " + base.describeLastChanges(version, ids));
        }
    }
}
