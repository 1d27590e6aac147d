package io.shunt.catalog.backup;

import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.scorer.ScorerUsage;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.StoredVersion;
import java.util.HashSet;
import java.util.Set;

/** Builds the {@link BackupSummary} of a backup, one page at a time. */
public final class BackupSummaries {
    private BackupSummaries() {}

    /** Adds {@code page} to the summary of the pages before it. */
    public static void addPage(BackupSummary.Builder summary, BackupPage page) {
        summary.setEpoch(page.getTopology().getEpoch());
        Set<String> unusedScorers = new HashSet<>(page.getTopology().getScorerNamesList());
        summary.getScorerUsesList().forEach(use -> unusedScorers.remove(use.getScorer()));
        for (StoredVersion stored : page.getVersionsList()) {
            summary.setLastVersion(stored.getInfo().getVersion())
                    .setHistoryBytes(summary.getHistoryBytes() + HistoryLimits.estimateBytes(stored));
            if (!unusedScorers.isEmpty()) {
                ScorerUsage.forEachUse(stored, use -> {
                    if (unusedScorers.remove(use.getScorer())) {
                        summary.addScorerUses(use);
                    }
                });
            }
        }
    }
}
