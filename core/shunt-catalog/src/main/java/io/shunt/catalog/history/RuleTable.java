package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rules of one version, derived from the deltas. Only a replica's background executor uses it.
 *
 * <p>The rules are one sorted byte array plus a small overlay of recent changes. A map of rules would be simpler, but all
 * replicas would fill it at the same moment after an import, and their simultaneous GC pauses would stall pins.
 */
public final class RuleTable {
    private static final int MAX_OVERLAY_SIZE = 2_048;

    /** An empty value marks a deleted rule. */
    private final NavigableMap<String, ByteString> overlay = new TreeMap<>();

    private SortedRules base = SortedRules.EMPTY;
    private long baseVersion;
    private long version;
    private long byteCount;
    private @Nullable Encoded encoded;

    /** An import and a diff read the version before the active one, which would otherwise replay the whole history. */
    private @Nullable RuleTable predecessor;

    /** A RuleDelta with every rule of a version in order of id, and its checksum. */
    public record Encoded(VersionId id, ByteString rules, ByteString checksum) {}

    /** Moves this table to the active version, unless it is already past it. */
    public void advanceToActive(CatalogState state) {
        advanceTo(state, state.activeVersion());
    }

    /** Returns this table for the active version, a copy for a later one, and for an earlier one a replay from its base or from the start. */
    public RuleTable getTable(CatalogState state, long requestedVersion) {
        advanceTo(state, Math.min(requestedVersion, state.activeVersion()));
        if (requestedVersion == version) {
            return this;
        }
        if (predecessor != null && predecessor.version == requestedVersion) {
            return predecessor;
        }
        RuleTable table =
                requestedVersion > version ? copy() : requestedVersion >= baseVersion ? copyBase() : new RuleTable();
        table.advance(state, requestedVersion, /* isReplay= */ requestedVersion < version);
        return table;
    }

    /** Returns the encoded rule, which is empty if there is none. */
    ByteString findRule(String id) {
        ByteString changed = overlay.get(id);
        return changed != null ? changed : base.findRule(id);
    }

    /** Returns the ids in order. */
    public List<String> listIds() {
        mergeOverlay();
        return base.getIds();
    }

    long getByteCount() {
        return byteCount;
    }

    public Encoded encode(CatalogState state) {
        if (encoded == null) {
            mergeOverlay();
            ByteString contentHash = state.getContentHash(version);
            VersionId id = VersionId.newBuilder()
                    .setVersion(version)
                    .setContentHash(contentHash)
                    .build();
            encoded = new Encoded(id, base.getEncoded(), ContentHashes.extend(contentHash, base.getEncoded()));
        }
        return encoded;
    }

    private RuleTable copyBase() {
        RuleTable table = new RuleTable();
        table.version = baseVersion;
        table.setBase(base);
        return table;
    }

    /** Returns a table that another thread may use. */
    public RuleTable copy() {
        RuleTable table = new RuleTable();
        table.overlay.putAll(overlay);
        table.base = base;
        table.baseVersion = baseVersion;
        table.version = version;
        table.byteCount = byteCount;
        return table;
    }

    private void advanceTo(CatalogState state, long targetVersion) {
        if (!state.hasVersion(version)) {
            // A recovery has discarded it.
            version = 0;
            encoded = null;
            predecessor = null;
            overlay.clear();
            setBase(SortedRules.EMPTY);
        }
        if (version < targetVersion) {
            advance(
                    state,
                    CatalogCodec.getPreviousVersion(
                            state.getVersion(targetVersion).getInfo()),
                    /* isReplay= */ false);
            predecessor = copy();
            advance(state, targetVersion, /* isReplay= */ false);
        }
    }

    /** A replay lets the overlay grow with the rule count, so that its time is linear in the size of the history. */
    private void advance(CatalogState state, long targetVersion, boolean isReplay) {
        for (StoredVersion stored : state.listVersions(version, targetVersion)) {
            version = stored.getInfo().getVersion();
            encoded = null;
            ByteString encodedDelta = stored.getDelta();
            RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), encodedDelta);
            int maxOverlaySize =
                    Math.max(MAX_OVERLAY_SIZE, isReplay ? base.getIds().size() / 4 : 0);
            if (overlay.size() + delta.getUpsertsCount() + delta.getDeletedIdsCount() > maxOverlaySize) {
                mergeOverlay();
                merge(new SortedRules(encodedDelta.toByteArray(), delta.getUpsertsCount()), delta.getDeletedIdsList());
            } else {
                delta.getDeletedIdsList().forEach(id -> putInOverlay(id, ByteString.EMPTY));
                delta.getUpsertsList().forEach(rule -> putInOverlay(SortedRules.readId(rule), rule));
            }
        }
    }

    private void putInOverlay(String id, ByteString rule) {
        byteCount += rule.size() - findRule(id).size();
        overlay.put(id, rule);
    }

    private void mergeOverlay() {
        if (!overlay.isEmpty()) {
            RuleDelta.Builder upserts = RuleDelta.newBuilder();
            overlay.values().stream().filter(rule -> !rule.isEmpty()).forEach(upserts::addUpserts);
            merge(new SortedRules(upserts.build().toByteArray(), upserts.getUpsertsCount()), overlay.keySet());
            overlay.clear();
        }
    }

    private void merge(SortedRules upserts, Collection<String> deletedIds) {
        setBase(base.merge(upserts, deletedIds));
    }

    private void setBase(SortedRules rules) {
        base = rules;
        baseVersion = version;
        byteCount = base.countRuleBytes();
    }
}
