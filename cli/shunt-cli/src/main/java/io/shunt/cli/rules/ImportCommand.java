package io.shunt.cli.rules;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.rulefile.RuleFile;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleValidator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "import", description = "Replaces the rules with a CSV, xlsx or JSON file, as one version.")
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
            names = "--source",
            paramLabel = "NAME",
            description = "Replaces only the rules of this source, and needs no base.")
    private @Nullable String source;

    @Override
    public Integer call() throws IOException {
        if (source != null) {
            RuleValidator.validateSource(source);
        }
        try (Catalog catalog = new Catalog(connection)) {
            RuleFile file = RuleFile.read(path, catalog.getScorerNames());
            Supplier<List<Rule>> storedRules = () -> listAcceptedRules(file, catalog);
            file.checkArrayElements(storedRules);
            file.checkZeros(storedRules);
            var kind =
                    new RuleChange.Replacement(requireNonNullElse(source, ""), requireNonNullElse(file.digest(), ""));
            CatalogRequest.Builder request =
                    publisher.createRequest(file.rules(), kind, "import of " + path.getFileName()).toBuilder();
            // People share the token of --dir, so at a terminal they confirm each removal.
            request.getChangeRulesBuilder()
                    .setReplacesOwnRules(connection.getDirectory() != null
                            && !publisher.asksAtTerminal()
                            && !namesOtherBase(file, catalog));
            if (file.lacksFinalLineBreak()
                    && TruncatedFiles.appearsTruncated(
                            file.rules(), catalog.computeDiff(catalog.previewChange(request.build())))) {
                publisher.requireConfirmation(
                        "the file may be truncated: its last row has no line break, and the catalog may continue past it; end a complete file with a line break");
            }
            publisher.publishChange(
                    catalog,
                    request.build(),
                    spec.commandLine().getOut(),
                    file.digest() == null || source != null ? null : rules -> reportKeptRules(file, rules));
        }
        return 0;
    }

    /** Returns the rules whose doubtful values the file may keep: those of its export's version, or else the active ones. */
    private static List<Rule> listAcceptedRules(RuleFile file, Catalog catalog) {
        RuleSet active = catalog.getActiveOrEmptyRules();
        if (file.digest() == null) {
            return active.rules();
        }
        // The first version can be another cluster's export, whose items that cluster has accepted.
        if (active.version() == 0) {
            return file.rules();
        }
        Long version = file.version();
        if (version == null || version >= active.version()) {
            return active.rules();
        }
        try {
            return catalog.listRules(version);
        } catch (ShuntException e) {
            // A recovery has lost that version.
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw e;
            }
            return active.rules();
        }
    }

    /** Names the rules that a merge does not take from the file. The rules of sources that it omits are no surprise. */
    private void reportKeptRules(RuleFile file, List<Rule> mergedRules) {
        Set<String> fileIds = file.rules().stream().map(Rule::id).collect(Collectors.toSet());
        RuleDiff diff = RuleDiff.compute(
                file.rules(),
                mergedRules.stream()
                        .filter(rule -> rule.source().isEmpty() || fileIds.contains(rule.id()))
                        .toList());
        if (!diff.isEmpty()) {
            PrintWriter errors = spec.commandLine().getErr();
            errors.println(
                    "shunt: warning: the import keeps the changes that followed its export, so the catalog differs from the file; to undo one, export and edit again:");
            DiffPrinter.print(diff, Publisher.MAX_PUBLISHED_DIFF_COUNT, Publisher.MAX_PUBLISHED_DIFF_COUNT, errors);
        }
    }

    /** A version number without a digest is no base, but an older one shows that the file's author has not seen the active version. */
    private static boolean namesOtherBase(RuleFile file, Catalog catalog) {
        return file.digest() != null || (file.version() != null && file.version() != catalog.getActiveVersion());
    }
}
