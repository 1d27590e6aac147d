package io.shunt.cli.rules;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.RecallJob;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleChangePreview;
import io.shunt.api.ShuntException;
import io.shunt.cli.TextTable;
import io.shunt.cli.TimeOptions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.RuleDiff;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Previews, confirms, and publishes or proposes a change, with the options that import, revert and rollback share. The catalog checks it. */
final class Publisher {
    static final int MAX_PUBLISHED_DIFF_COUNT = 10;
    static final int MAX_PREVIEWED_ADDITION_COUNT = 200;

    @Option(
            names = "--dry-run",
            description = "Shows the diff, its base version, and the recent scans whose verdict would change.")
    private boolean isDryRun;

    @Option(
            names = "--base-version",
            paramLabel = "N",
            description = "Confirms the diff that --dry-run showed against this version, which must still be active.")
    private @Nullable Long baseVersion;

    @Option(names = "--allow-mass-delete", description = "Confirms a large deletion, or a file that looks truncated.")
    private boolean allowsMassDelete;

    @Option(names = "--comment", paramLabel = "TEXT", description = "The reason for the change, shown in the history.")
    private @Nullable String comment;

    @Option(
            names = "--propose",
            description = "Creates a proposal, which another token approves. require_approval implies it.")
    private boolean isProposal;

    @Option(
            names = "--activate-at",
            paramLabel = "TIME",
            description =
                    "Creates a proposal that takes effect no earlier than this RFC 3339 time, or delay such as 2h.")
    private @Nullable String activationTime;

    @Option(names = "--recall", description = "Starts a recall job for the stored scans that the change affects.")
    private boolean startsRecall;

    private final List<String> skippedRefusals = new ArrayList<>();

    CatalogRequest createRequest(List<Rule> rules, RuleChange.Kind kind, String defaultComment) {
        return CatalogCodec.encodeChange(new RuleChange(
                rules,
                List.of(),
                kind,
                requireNonNullElse(comment, defaultComment),
                baseVersion,
                null,
                allowsMassDelete,
                startsRecall));
    }

    /** Refuses the change without {@code --allow-mass-delete}. A dry run continues, and reports the refusal after its preview. */
    void requireConfirmation(String reason) {
        if (allowsMassDelete) {
            return;
        }
        String message = reason + "; check it with --dry-run, and confirm it with --allow-mass-delete";
        if (!isDryRun) {
            throw new ShuntException(ErrorCode.CONFIRMATION_REQUIRED, message);
        }
        skippedRefusals.add(message);
    }

    /** {@code onResolved} gets all rules of the new version, or of the one that a dry run or a proposal would publish. */
    void publishChange(
            Catalog catalog, CatalogRequest request, PrintWriter output, @Nullable Consumer<List<Rule>> onResolved) {
        if (isDryRun) {
            RuleChangePreview preview = catalog.previewChange(request);
            if (onResolved != null) {
                onResolved.accept(catalog.listRulesAfter(preview));
            }
            printDryRun(catalog, preview, output);
            return;
        }
        if (isProposal || activationTime != null || catalog.requiresApproval()) {
            if (onResolved != null) {
                onResolved.accept(catalog.listRulesAfter(catalog.previewChange(request)));
            }
            proposeChange(catalog, request, output);
            return;
        }
        long version = sendConfirmed(catalog, request, output, catalog::changeRules);
        printVersion(catalog, version, output, onResolved == null ? _ -> {} : onResolved);
        if (startsRecall) {
            output.printf(
                            "Started a recall job. To print its result, run: shunt recalls show %s --wait%n",
                            RecallJob.formatIdOfChange(version))
                    .flush();
        }
    }

    /** A feed's daily import usually changes nothing, and then needs no approval. */
    private void proposeChange(Catalog catalog, CatalogRequest request, PrintWriter output) {
        Instant activateAt = activationTime == null
                ? null
                : TimeOptions.parseFutureTime("--activate-at", activationTime, Instant.now());
        Proposal proposal =
                sendConfirmed(catalog, request, output, confirmed -> catalog.proposeChange(confirmed, activateAt));
        if (proposal.id() == 0) {
            output.printf(
                            "No rule differs from version %d after this change, so nothing was proposed%n",
                            proposal.baseVersion())
                    .flush();
            return;
        }
        output.printf(
                        "Created proposal %1$d: %2$d added, %3$d modified, %4$d deleted. Nothing is published yet%n"
                                + "Another analyst reviews it with: shunt rules proposals %1$d%nand then runs: shunt rules approve %1$d%n",
                        proposal.id(), proposal.addedCount(), proposal.modifiedCount(), proposal.deletedCount())
                .flush();
    }

    private <T> T sendConfirmed(
            Catalog catalog, CatalogRequest request, PrintWriter output, Function<CatalogRequest, T> send) {
        try {
            return send.apply(request);
        } catch (ShuntException refusal) {
            return send.apply(confirmAtTerminal(catalog, request, refusal, output));
        }
    }

    private void printDryRun(Catalog catalog, RuleChangePreview preview, PrintWriter output) {
        RuleDiff diff = printPreviewDiff(catalog, preview, output);
        try {
            if (!diff.isEmpty() && preview.baseVersion() > 0) {
                new ImpactPreview(catalog::previewEffect, catalog.getScanRetention(), InstantSource.system())
                        .print(diff, output);
            }
        } finally {
            preview.refusals().forEach(refusal -> skippedRefusals.add(refusal.message()));
            skippedRefusals.forEach(message ->
                    output.println("Without --dry-run this would be refused: " + TextTable.escapeText(message)));
            output.printf(
                            "Dry run: nothing was published. To publish exactly this diff, pass --base-version %d%n",
                            preview.baseVersion())
                    .flush();
        }
    }

    /** Returns {@code request} with the base version whose diff the user has confirmed, or throws {@code refusal}. */
    private CatalogRequest confirmAtTerminal(
            Catalog catalog, CatalogRequest request, ShuntException refusal, PrintWriter output) {
        if (refusal.getCode() != ErrorCode.VERSION_CONFLICT || baseVersion != null) {
            throw refusal;
        }
        Console console = findTerminal();
        if (console == null) {
            throw refusal;
        }
        RuleChangePreview preview = catalog.previewChange(request);
        printPreviewDiff(catalog, preview, output);
        preview.refusals().forEach(conflict -> output.println("Conflict: " + TextTable.escapeText(conflict.message())));
        output.flush();
        String answer = console.readLine("Publish this diff against version %d? [y/N] ", preview.baseVersion());
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new ShuntException(ErrorCode.VERSION_CONFLICT, "the diff was not confirmed; nothing was published");
        }
        CatalogRequest.Builder confirmed = request.toBuilder();
        confirmed.getChangeRulesBuilder().setBaseVersion(preview.baseVersion());
        return confirmed.build();
    }

    /** Returns whether a conflict is shown and confirmed instead of refused. */
    boolean asksAtTerminal() {
        return !isDryRun && findTerminal() != null;
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
    private static @Nullable Console findTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal() ? console : null;
    }

    /** Lists every deletion and modification, because a confirmation states that the user has seen them. */
    private static RuleDiff printPreviewDiff(Catalog catalog, RuleChangePreview preview, PrintWriter output) {
        RuleDiff diff = catalog.computeDiff(preview);
        DiffPrinter.print(diff, Integer.MAX_VALUE, MAX_PREVIEWED_ADDITION_COUNT, output);
        return diff;
    }

    static void printVersion(Catalog catalog, long version, PrintWriter output, Consumer<List<Rule>> onPublished) {
        try {
            VersionInfo info = catalog.getVersionInfo(version);
            long previousVersion = CatalogCodec.getPreviousVersion(info);
            List<Rule> rules = catalog.listRules(version);
            RuleDiff diff = RuleDiff.compute(catalog.listRules(previousVersion), rules);
            DiffPrinter.print(diff, MAX_PUBLISHED_DIFF_COUNT, MAX_PUBLISHED_DIFF_COUNT, output);
            output.printf(
                    "Published version %d with %d %s%s%n",
                    version,
                    info.getRuleCount(),
                    info.getRuleCount() == 1 ? "rule" : "rules",
                    diff.isEmpty() && previousVersion > 0
                            ? ", unchanged from version %d; it only records this change in the history"
                                    .formatted(previousVersion)
                            : "");
            if (previousVersion > 0 && !diff.isEmpty()) {
                output.printf(
                        "To list the stored scans that this change affects, run: shunt recall --since-version %d%n",
                        previousVersion);
            }
            output.flush();
            onPublished.accept(rules);
        } catch (ShuntException e) {
            // The change is acknowledged, so the command succeeds.
            output.printf("Published version %d; its diff could not be read: %s%n", version, e.getMessage())
                    .flush();
        }
    }
}
