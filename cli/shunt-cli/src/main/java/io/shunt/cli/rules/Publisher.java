package io.shunt.cli.rules;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleValidator;
import java.io.PrintWriter;
import java.time.InstantSource;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Previews or publishes a diff, with the options that import and rollback share. */
final class Publisher {
    private static final int MAX_PUBLISHED_DIFF_COUNT = 10;
    private static final int MAX_PREVIEWED_DIFF_COUNT = 200;

    @Option(names = "--dry-run", description = "Shows the diff and the recent scans whose verdict would change.")
    private boolean isDryRun;

    @Option(names = "--allow-mass-delete", description = "Confirms a large deletion, or a file that looks truncated.")
    private boolean allowsMassDelete;

    @Option(names = "--comment", paramLabel = "TEXT", description = "The reason for the change, shown in the history.")
    private @Nullable String comment;

    private final StringBuilder skippedRefusals = new StringBuilder();

    /** Refuses the change. A dry run continues, and reports the refusal after its preview. */
    void refuse(ErrorCode code, String message) {
        if (!isDryRun) {
            throw new ShuntException(code, message);
        }
        skippedRefusals
                .append("Without --dry-run this would be refused: ")
                .append(message)
                .append('\n');
    }

    void requireConfirmation(String reason) {
        if (!allowsMassDelete) {
            refuse(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    reason + "; check it with --dry-run, and confirm it with --allow-mass-delete");
        }
    }

    /** Publishes {@code diff} as one version, unless another version has followed {@code active} meanwhile. */
    void publish(
            Catalog catalog,
            RuleSet active,
            RuleDiff diff,
            String defaultComment,
            ChangeRules options,
            PrintWriter output) {
        int ruleCount =
                active.rules().size() + diff.added().size() - diff.deleted().size();
        if (ruleCount == 0
                || Limits.isMassOmission(diff.deleted().size(), active.rules().size())) {
            requireConfirmation("the change deletes %d of %d rules and leaves %d"
                    .formatted(diff.deleted().size(), active.rules().size(), ruleCount));
        }
        if (isDryRun) {
            if (!options.getIsRollback()) {
                diff.getUpserts().forEach(RuleValidator::validateNewItems);
            }
            DiffPrinter.print(diff, MAX_PREVIEWED_DIFF_COUNT, output);
            try {
                if (!diff.isEmpty() && active.version() > 0) {
                    new ImpactPreview(catalog::recall, catalog.getScanRetention(), InstantSource.system())
                            .print(active.version(), diff, output);
                }
            } finally {
                output.append(skippedRefusals)
                        .append("Dry run: nothing was published\n")
                        .flush();
            }
            return;
        }
        long version = catalog.changeRules(
                new RuleChange(
                        diff.getUpserts(),
                        diff.getDeletedIds(),
                        /* replaceAll= */ false,
                        Objects.requireNonNullElse(comment, defaultComment),
                        active.version(),
                        UUID.randomUUID().toString(),
                        allowsMassDelete),
                options);
        DiffPrinter.print(diff, MAX_PUBLISHED_DIFF_COUNT, output);
        output.printf("Published version %d with %d %s%n", version, ruleCount, ruleCount == 1 ? "rule" : "rules");
        if (active.version() > 0 && !diff.isEmpty()) {
            output.printf(
                    "To list the stored scans that this change affects, run: shunt recall --since-version %d%n",
                    active.version());
        }
        output.flush();
    }
}
