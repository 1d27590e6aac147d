package io.shunt.catalog.backup;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.audit.AuditLog;
import io.shunt.catalog.proposal.Proposals;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import java.util.List;

/** The pages of a backup that have the audit trail and the proposals. They precede its versions, so no proposal lacks its base. */
public final class BackupSections {
    private BackupSections() {}

    /** Returns the requests for the pages that a backup starts with. */
    public static List<GetBackupPage> listRequests() {
        return List.of(
                GetBackupPage.newBuilder().setAudit(true).build(),
                GetBackupPage.newBuilder().setProposals(true).build());
    }

    public static boolean isSection(BackupPage page) {
        return page.hasAudit() || page.hasProposals();
    }

    public static BackupPage createPage(CatalogState state, GetBackupPage request) {
        BackupPage.Builder page = BackupPage.newBuilder()
                .setFormatVersion(CatalogState.FORMAT_VERSION)
                .setTopology(state.topology());
        return (request.hasAudit()
                        ? page.setAudit(state.audit().encode())
                        : page.setProposals(state.proposals().encode()))
                .build();
    }

    /** Returns a command that restores nothing if the catalog has the content of {@code page}. */
    static CatalogCommand.Builder createRestoreCommand(CatalogState state, BackupPage page, long backupVersion) {
        CatalogCommand.Builder command = CatalogState.createCommand().setRestoring(true);
        if (page.hasAudit()) {
            AuditLog merged = state.audit().mergeInto(AuditLog.decode(page.getAudit()), backupVersion);
            return merged.equals(state.audit()) ? command : command.setRestoredAudit(merged.encode());
        }
        return page.getProposals().equals(state.proposals().encode())
                ? command
                : command.setRestoredProposals(page.getProposals());
    }

    /** Returns {@code state}'s topology with the backup's settings and the restored proposals, unless surviving nodes know later ones. */
    static ClusterState restoreApprovalState(CatalogState state, ClusterState backup) {
        ClusterState current = state.topology();
        if (Lineages.descendsFrom(current, backup)) {
            return current;
        }
        return current.toBuilder()
                .setRequireApproval(current.getRequireApproval() || backup.getRequireApproval())
                // Release 0.5.0 would refuse every change of a cluster that has only one operator token.
                .setRequireSecondOperator(current.getRequireSecondOperator()
                        || (backup.getRequireSecondOperator() && FeatureGate.V0_6.isOpen(current)))
                .setLastProposalId(Math.max(current.getLastProposalId(), backup.getLastProposalId()))
                .clearPendingProposals()
                .addAllPendingProposals(state.proposals().listPending().stream()
                        .map(Proposals::toPendingEntry)
                        .toList())
                .build();
    }
}
