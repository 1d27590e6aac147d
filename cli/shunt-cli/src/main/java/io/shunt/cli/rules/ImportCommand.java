package io.shunt.cli.rules;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.VersionList;
import io.shunt.rulefile.RuleFile;
import io.shunt.rulefile.TruncatedLists;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "import", description = "Replaces the catalog with a CSV, xlsx or JSON file, as one version.")
final class ImportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Publisher publisher;

    @Parameters(paramLabel = "FILE", description = "The complete set of rules.")
    private Path path;

    @Option(
            names = "--base-version",
            paramLabel = "N",
            description = "States that the file has every change up to this version, which must be the active one.")
    private @Nullable Long baseVersion;

    @Option(names = "--overwrite", description = "Confirms that the import undoes newer changes.")
    private boolean overwrites;

    @Override
    public Integer call() throws IOException {
        try (Catalog catalog = new Catalog(connection)) {
            CompletableFuture<RuleSet> activeFuture = CompletableFuture.supplyAsync(catalog::getActiveOrEmptyRules);
            RuleFile file = RuleFile.read(path, catalog.getScorerNames());
            RuleSet active = activeFuture.join();
            RuleDiff diff = RuleDiff.compute(active.rules(), file.rules());
            if (baseVersion != null && baseVersion != active.version()) {
                publisher.refuse(
                        ErrorCode.VERSION_CONFLICT,
                        "--base-version=%d, but the active version is %d".formatted(baseVersion, active.version()));
            } else if (baseVersion == null && active.version() > 0 && !diff.isEmpty()) {
                checkConflicts(catalog, active, file);
            }
            if (appearsTruncated(file, diff)) {
                publisher.requireConfirmation(
                        "the file may be truncated: its last row has no line break, and the catalog continues past it");
            }
            diff.modified().forEach(this::checkListLengths);
            publisher.publish(
                    catalog,
                    active,
                    diff,
                    "import of " + path.getFileName(),
                    ChangeRules.newBuilder()
                            .setIsUnversionedImport(file.version() == null)
                            .build(),
                    spec.commandLine().getOut());
        }
        return 0;
    }

    /** Refuses to undo a newer version, or only warns if it is presumed to be the caller's own. */
    private void checkConflicts(Catalog catalog, RuleSet active, RuleFile file) {
        VersionList history = catalog.getHistorySince(Objects.requireNonNullElse(file.version(), 0L), active.version());
        boolean isForeignExport = file.version() != null && ImportConflict.getBaseVersion(file, history) == 0;
        List<ImportConflict> conflicts = ImportConflict.findAll(
                isForeignExport ? catalog.getHistorySince(0, active.version()) : history,
                version -> catalog.getRules(version).rules(),
                active,
                file,
                isUnattended());
        if (conflicts.isEmpty()) {
            return;
        }
        String message = (isForeignExport ? describeForeignExport(file) + ", so " : "")
                + "the import overwrites changes that the file may predate: "
                + TextTable.escapeText(
                        conflicts.stream().map(ImportConflict::describe).collect(Collectors.joining("; ")));
        if (overwrites || conflicts.stream().allMatch(ImportConflict::isOwn)) {
            spec.commandLine()
                    .getErr()
                    .append("shunt: warning: " + message + "\n")
                    .flush();
        } else {
            publisher.refuse(
                    ErrorCode.VERSION_CONFLICT,
                    message + "; edit a new export, or review with --dry-run and confirm with --overwrite");
        }
    }

    private void checkListLengths(RuleDiff.Modification change) {
        for (RuleField field : change.findChangedFields()) {
            if (TruncatedLists.isTruncated(field, field.getValues(change.before()), field.getValues(change.after()))) {
                publisher.requireConfirmation(
                        "rule %s: %s may be truncated: it lacks all items that do not fit into a spreadsheet's cell"
                                .formatted(
                                        TextTable.escapeText(
                                                RuleField.quote(change.after().id())),
                                        field));
            }
        }
    }

    private static String describeForeignExport(RuleFile file) {
        String cause = "the file's version " + file.version() + " is not of this catalog's history";
        return file.digest() == null && file.hasAllColumns() ? cause + ", or its header lacks base_digest" : cause;
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
    private static boolean isUnattended() {
        Console console = System.console();
        return console == null || !console.isTerminal();
    }

    /** Detects a cut that leaves the last row valid. Many programs omit the final line break, so that alone is no sign. */
    private static boolean appearsTruncated(RuleFile file, RuleDiff diff) {
        if (!file.lacksFinalLineBreak() || file.rules().isEmpty()) {
            return false;
        }
        Rule last = file.rules().getLast();
        boolean isLastValueCut = diff.modified().stream()
                .filter(change -> change.after().equals(last))
                .anyMatch(change -> change.findChangedFields().stream()
                        .allMatch(field -> String.join("|", field.getValues(change.before()))
                                .startsWith(String.join("|", field.getValues(last)))));
        boolean isTailDeleted = diff.added().isEmpty()
                && file.rules().size() >= Limits.MIN_PROTECTED_RULE_COUNT
                && !diff.deleted().isEmpty()
                && diff.deleted().getFirst().id().compareTo(last.id()) > 0;
        return isLastValueCut || isTailDeleted;
    }
}
