package io.shunt.catalog.backup;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.history.RuleTable;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.RuleDelta;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes every version fit into one backup page. A version's upserts always do, but its deleted ids can take as much again, so
 * an oversized page has one bit for each rule of the previous version instead.
 */
public final class DeletionMasks {
    /** Leaves a margin for framing. */
    private static final long MAX_PAGE_BYTES = Limits.MAX_REQUEST_BYTES - (1L << 20);

    private DeletionMasks() {}

    public static BackupPage shrinkPage(BackupPage page, CatalogState state, RuleTable table) {
        if (page.getSerializedSize() <= MAX_PAGE_BYTES) {
            return page;
        }
        RuleDelta delta =
                CatalogCodec.parse(RuleDelta.parser(), page.getVersions(0).getDelta());
        List<String> previousIds =
                table.getTable(state, getPreviousVersion(page)).listIds();
        Set<String> deletedIds = new HashSet<>(delta.getDeletedIdsList());
        BitSet mask = new BitSet();
        for (int index = 0; index < previousIds.size(); index++) {
            mask.set(index, deletedIds.contains(previousIds.get(index)));
        }
        return replaceDelta(page, delta.toBuilder().clearDeletedIds(), mask);
    }

    /** Reverses {@link #shrinkPage}. The version's content hash then tells whether the result is right. */
    public static BackupPage expandPage(BackupPage page, CatalogState state, RuleTable table) {
        if (page.getDeletionMask().isEmpty()
                || page.getVersionsCount() != 1
                || !state.hasVersion(getPreviousVersion(page))) {
            return page;
        }
        List<String> previousIds =
                table.getTable(state, getPreviousVersion(page)).listIds();
        RuleDelta.Builder delta =
                CatalogCodec.parse(RuleDelta.parser(), page.getVersions(0).getDelta()).toBuilder();
        BitSet.valueOf(page.getDeletionMask().asReadOnlyByteBuffer()).get(0, previousIds.size()).stream()
                .forEach(index -> delta.addDeletedIds(previousIds.get(index)));
        return replaceDelta(page, delta, new BitSet());
    }

    private static long getPreviousVersion(BackupPage page) {
        return CatalogCodec.getPreviousVersion(page.getVersions(0).getInfo());
    }

    private static BackupPage replaceDelta(BackupPage page, RuleDelta.Builder delta, BitSet mask) {
        return page.toBuilder()
                .setVersions(
                        0,
                        page.getVersions(0).toBuilder().setDelta(delta.build().toByteString()))
                .setDeletionMask(ByteString.copyFrom(mask.toByteArray()))
                .build();
    }
}
