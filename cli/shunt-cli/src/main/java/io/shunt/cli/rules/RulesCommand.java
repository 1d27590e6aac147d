package io.shunt.cli.rules;

import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.json.JsonOutput;
import io.shunt.json.ProposalJson;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rulefile.RuleCsv;
import io.shunt.rulefile.RuleFile;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.format.RuleJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonGenerator;

/** {@code shunt rules}. */
@Command(
        name = "rules",
        description = "Imports, exports, compares, tests, approves, reverts and rolls back rules.",
        subcommands = {ImportCommand.class, ProposalsCommand.class, StatisticsCommand.class, TestCommand.class})
public final class RulesCommand {

    @Spec
    private CommandSpec spec;

    enum Format {
        CSV,
        JSON
    }

    @Command(name = "export", description = "Writes the catalog to standard output, in UTF-8.")
    void exportRules(
            @Mixin ConnectionOptions connection,
            @Option(names = "--rule-version", paramLabel = "N", description = "Default: the active version.") @Nullable
                    Long version,
            @Option(names = "--format", paramLabel = "csv|json", defaultValue = "csv", description = "Default: csv.")
                    Format format)
            throws IOException {
        RuleSet ruleSet;
        try (Catalog catalog = new Catalog(connection)) {
            ruleSet = catalog.getRules(version);
            if (format == Format.CSV) {
                // An import that changes nothing leaves a CSV export identical.
                VersionInfo base = catalog.findLastChange(ruleSet.version());
                ruleSet = new RuleSet(
                        base.getVersion(), ruleSet.rules(), CatalogCodec.formatDigest(base.getContentHash()));
            }
        }
        var output = new ByteArrayOutputStream();
        if (format == Format.CSV) {
            RuleCsv.write(ruleSet, output);
        } else {
            try (JsonGenerator json = JsonOutput.createGenerator(output)) {
                RuleJson.writeRuleSet(json, ruleSet);
                json.writeRaw('\n');
            }
        }
        System.out.writeBytes(TextTable.escapeForTerminal(output.toByteArray()));
    }

    @Command(name = "history", description = "Lists the versions, newest first.")
    void printHistory(
            @Mixin ConnectionOptions connection,
            @Option(names = "--limit", paramLabel = "N", defaultValue = "20", description = "Default: 20 versions.")
                    int limit)
            throws IOException {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit=" + limit + ", expected at least 1");
        }
        TextTable table =
                new TextTable("VERSION", "CREATED", "AUTHOR", "RULES", "ADDED", "MODIFIED", "DELETED", "COMMENT");
        try (Catalog catalog = new Catalog(connection)) {
            List<VersionInfo> page;
            long beforeVersion = 0;
            for (int remainingCount = limit; remainingCount > 0 && beforeVersion != 1; remainingCount -= page.size()) {
                page = catalog.getHistory(beforeVersion, Math.min(remainingCount, Catalog.MAX_HISTORY_PAGE_SIZE))
                        .getVersionsList();
                page.forEach(info -> table.addRow(
                        info.getVersion(),
                        Instant.ofEpochMilli(info.getCreatedAtMillis()).truncatedTo(ChronoUnit.SECONDS),
                        info.getAuthor(),
                        info.getRuleCount(),
                        info.getAddedCount(),
                        info.getModifiedCount(),
                        info.getDeletedCount(),
                        info.getComment()));
                beforeVersion = page.isEmpty() ? 1 : page.getLast().getVersion();
            }
        }
        spec.commandLine().getOut().append(table.format()).flush();
    }

    @Command(name = "diff", description = "Shows the differences between two versions or files.")
    void printDiff(
            @Mixin ConnectionOptions connection,
            @Parameters(index = "0", paramLabel = "FROM", description = "A version number or a rule file.") String from,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = "TO",
                            description =
                                    "Default: from version FROM to the active one, or from the active version to file FROM.")
                    @Nullable
                    String to)
            throws IOException {
        DiffPrinter.print(
                computeDiff(connection, from, to),
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                spec.commandLine().getOut());
    }

    @Command(name = "rollback", description = "Publishes the rules of a past version as a new version.")
    void rollBack(
            @Mixin ConnectionOptions connection,
            @Mixin Publisher publisher,
            @Parameters(paramLabel = "VERSION", description = "The version to restore.") long version)
            throws IOException {
        publishChange(connection, publisher, new RuleChange.Rollback(version), "rollback to version " + version);
    }

    @Command(name = "revert", description = "Undoes the changes of one version, and keeps later ones.")
    void revertVersion(
            @Mixin ConnectionOptions connection,
            @Mixin Publisher publisher,
            @Parameters(paramLabel = "VERSION", description = "The version to undo.") long version)
            throws IOException {
        publishChange(connection, publisher, new RuleChange.Revert(version), "revert of version " + version);
    }

    @Command(name = "approve", description = "Approves another token's proposal, which publishes or schedules it.")
    void approveProposal(
            @Mixin ConnectionOptions connection, @Parameters(paramLabel = "ID", description = "The proposal.") long id)
            throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        try (Catalog catalog = new Catalog(connection)) {
            Proposal proposal = catalog.callProposals(client -> client.approveProposal(id, null, Catalog.TIMEOUT));
            if (proposal.version() == null && proposal.state() != Proposal.State.SCHEDULED) {
                // The client has repeated an approval whose response was lost.
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "proposal_id=%d was approved, but is %s now"
                                .formatted(id, ProposalJson.formatState(proposal.state())));
            } else if (proposal.version() == null) {
                output.printf("Proposal %d is scheduled for %s%n", id, proposal.activateAt())
                        .flush();
            } else {
                Publisher.printVersion(catalog, proposal.version(), output, _ -> {});
            }
        }
    }

    @Command(name = "reject", description = "Closes an open, scheduled or conflicted proposal without applying it.")
    void rejectProposal(
            @Mixin ConnectionOptions connection,
            @Parameters(paramLabel = "ID", description = "The proposal.") long id,
            @Option(
                            names = "--reason",
                            paramLabel = "TEXT",
                            defaultValue = "",
                            description = "Shown in the audit trail.")
                    String reason)
            throws IOException {
        try (Catalog catalog = new Catalog(connection)) {
            catalog.callProposals(client -> client.rejectProposal(id, reason, null, Catalog.TIMEOUT));
        }
        spec.commandLine().getOut().printf("Proposal %d is rejected%n", id).flush();
    }

    private void publishChange(
            ConnectionOptions connection, Publisher publisher, RuleChange.Kind kind, String defaultComment)
            throws IOException {
        try (Catalog catalog = new Catalog(connection)) {
            publisher.publishChange(
                    catalog,
                    publisher.createRequest(List.of(), kind, defaultComment),
                    spec.commandLine().getOut(),
                    null);
        }
    }

    private static RuleDiff computeDiff(ConnectionOptions connection, String from, @Nullable String to)
            throws IOException {
        if (to != null && !isVersion(from) && !isVersion(to) && !connection.hasClusterTarget()) {
            List<String> scorerNames = List.of(Conditions.DEFAULT_SCORER);
            return RuleDiff.compute(readRules(from, scorerNames), readRules(to, scorerNames));
        }
        try (Catalog catalog = new Catalog(connection)) {
            List<Rule> first = loadRules(catalog, from);
            List<Rule> second = to == null ? catalog.getActiveOrEmptyRules().rules() : loadRules(catalog, to);
            return to == null && !isVersion(from) ? RuleDiff.compute(second, first) : RuleDiff.compute(first, second);
        }
    }

    private static boolean isVersion(String versionOrFile) {
        return versionOrFile.matches("[0-9]{1,18}");
    }

    private static List<Rule> loadRules(Catalog catalog, String versionOrFile) throws IOException {
        return isVersion(versionOrFile)
                ? catalog.getRules(Long.parseLong(versionOrFile)).rules()
                : readRules(versionOrFile, catalog.getScorerNames());
    }

    private static List<Rule> readRules(String file, List<String> scorerNames) throws IOException {
        return RuleFile.read(Path.of(file), scorerNames).rules();
    }
}
