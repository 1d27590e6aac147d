package io.shunt.cli.rules;

import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.ProposedChange;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.json.ProposalJson;
import io.shunt.rules.RuleDiff;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "proposals",
        description = "Lists the pending proposals, or shows one with its diff and its effect on recent scans.")
final class ProposalsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "ID", arity = "0..1", description = "The proposal to show.")
    private @Nullable Long id;

    @Option(names = "--all", description = "Also lists the closed proposals. With ID, shows every added rule.")
    private boolean includesAll;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        try (Catalog catalog = new Catalog(connection)) {
            if (id == null) {
                output.print(formatTable(
                        catalog.callProposals(client -> client.listProposals(Set.of(), Catalog.TIMEOUT)).stream()
                                .filter(proposal ->
                                        includesAll || proposal.state().isPending())
                                .toList()));
            } else {
                printProposal(catalog, id, output);
            }
        } finally {
            output.flush();
        }
        return 0;
    }

    private void printProposal(Catalog catalog, long proposalId, PrintWriter output) {
        ProposedChange change = catalog.callProposals(client -> client.getChange(proposalId, Catalog.TIMEOUT));
        Proposal proposal = change.proposal();
        output.print(formatTable(List.of(proposal)));
        if (!proposal.reason().isEmpty()) {
            output.println("Reason: " + TextTable.escapeText(proposal.reason()));
        }
        if (proposal.state() == Proposal.State.REJECTED) {
            output.println("Rejected by " + proposal.rejecter());
            return;
        }
        RuleDiff diff = catalog.computeDiff(proposal.baseVersion(), change.upsert(), change.delete());
        DiffPrinter.print(
                diff,
                Integer.MAX_VALUE,
                includesAll ? Integer.MAX_VALUE : Publisher.MAX_PREVIEWED_ADDITION_COUNT,
                "--all",
                output);
        long activeVersion = catalog.getActiveVersion();
        if (proposal.state().isPending() && !diff.isEmpty() && activeVersion > 0) {
            try {
                new ImpactPreview(catalog::previewEffect, catalog.getScanRetention(), InstantSource.system())
                        .print(diff, output);
            } catch (ShuntException e) {
                if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
                    throw e;
                }
                output.println("The effect on stored scans is not shown, because the token lacks the role controller");
            }
        }
    }

    private static String formatTable(List<Proposal> proposals) {
        var table = new TextTable(
                "ID",
                "STATE",
                "PROPOSER",
                "APPROVER",
                "ACTIVATE_AT",
                "VERSION",
                "ADDED",
                "MODIFIED",
                "DELETED",
                "COMMENT");
        proposals.forEach(proposal -> table.addRow(
                proposal.id(),
                ProposalJson.formatState(proposal.state()),
                proposal.proposer(),
                proposal.approver().isEmpty() ? "-" : proposal.approver(),
                Objects.toString(proposal.activateAt(), "-"),
                Objects.toString(proposal.version(), "-"),
                proposal.addedCount(),
                proposal.modifiedCount(),
                proposal.deletedCount(),
                proposal.comment()));
        return table.format();
    }
}
