package io.shunt.cli.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RulesCommandIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());

    private static final String HEADER = "id,action,party,min_score,note\n";
    private static final String CATALOG = HEADER
            + "a-score,inspect,Norte SA,0,=1+1\n"
            + IntStream.range(100, 300)
                    .mapToObj(number -> "r" + number + ",block,Müller " + number + ",,list entry\n")
                    .collect(Collectors.joining());

    @TempDir
    Path directory;

    private long baseVersion;

    @BeforeEach
    void importCatalog() throws IOException {
        String activeVersion =
                CLUSTER.getClient().getActiveVersion(TestCluster.TIMEOUT).join().toString();
        assertSucceeds(importText(
                CATALOG, "--base-version", activeVersion, "--allow-mass-delete", "--comment", "base catalog"));
        baseVersion = getRules().version();
    }

    @Test
    void importsItsOwnExportWithEmptyDiffInAnyLocale() throws IOException, InterruptedException {
        for (String format : List.of("csv", "json")) {
            String text = exportRules(format);
            assertThat(text)
                    .contains("Müller 100")
                    .containsPattern("version(=|\":)\\d")
                    .doesNotContain(",=1+1");
            assertThat(assertSucceeds(importText(text)))
                    .contains("0 added, 0 modified, 0 deleted", "unchanged from version");
        }
    }

    @Test
    void comparesTwoFilesWithoutACluster() throws IOException {
        Path first = Files.writeString(directory.resolve("first.csv"), CATALOG);
        Path second = Files.writeString(
                directory.resolve("second.csv"), CATALOG.replace("r100,block,", "r100,inspect,Alias|"));

        assertThat(assertSucceeds(TestCluster.runCommand("rules", "diff", first.toString(), second.toString())))
                .contains(
                        "~ r100: action=block -> inspect, party=(none) -> Alias (1 unchanged)",
                        "0 added, 1 modified, 0 deleted");
    }

    @Test
    void changesNothingIfFileIsInvalidOrShortOrTruncated() throws IOException {
        assertFails(importText(CATALOG + "x,block,...,,\n"), "line 203: rule \"x\": party=\"...\"");
        assertFails(importText(CATALOG.substring(0, CATALOG.indexOf("r270"))), "deletes 30 of 201 rules");
        assertFails(importText(CATALOG.substring(0, CATALOG.indexOf("\nr295"))), "may be truncated");
        assertFails(importText(CATALOG.substring(0, CATALOG.length() - 4)), "may be truncated");
        assertFails(importText(CATALOG, "--base-version", Long.toString(baseVersion + 1)), "VERSION_CONFLICT");
        assertThat(getRules().version()).isEqualTo(baseVersion);

        assertSucceeds(importText(CATALOG.substring(0, CATALOG.indexOf("r270")), "--allow-mass-delete"));
        assertThat(getRules().rules()).hasSize(171);
    }

    @Test
    void refusesAListThatWasEditedAfterASpreadsheetCutIt() throws IOException {
        String cell =
                IntStream.range(0, 4_000).mapToObj(index -> "Velmatek " + index).collect(Collectors.joining("|"));
        assertSucceeds(importText(CATALOG.replace("Müller 100", cell)));
        String edited = CATALOG.replace("Müller 100", cell.substring(0, 32_767) + "|Quorvane");

        assertFails(importText(edited), "spreadsheet loses items: \"r100\"");
        assertSucceeds(importText(edited, "--base-version", Long.toString(baseVersion + 1)));
    }

    @Test
    void refusesToUndoAnotherAuthorsNewerChange() throws IOException {
        String tokenFile = createAnalystToken("alice");
        String aliceRow = "alice-1,block,Horn Traders,,\n";
        assertSucceeds(importText(CATALOG + aliceRow, "--token-file", tokenFile, "--comment", "new listing"));

        String myRow = "mine,block,Ivory Traders,,\n";
        assertFails(importText(CATALOG + myRow), "version " + (baseVersion + 1) + " by alice (\"new listing\")");
        assertThat(importText(CATALOG + aliceRow + myRow).errors()).isEmpty();
        assertThat(getRules().rules()).hasSize(203);
    }

    @Test
    void mergesAStaleExportAndOverwritesAChangedRuleOnlyWithThePreviewedVersion()
            throws IOException, InterruptedException {
        String stale = exportRules("csv");
        assertSucceeds(importText(stale.replace("Müller 100", "Müller 100|Horn Traders")));

        CommandResult merge = importText(stale.replace("Müller 101", "Other"));
        assertThat(assertSucceeds(merge)).contains("~ r101", "0 added, 1 modified, 0 deleted");
        assertThat(merge.errors()).contains("keeps the changes that followed its export", "Horn Traders");

        String conflicting = stale.replace("Müller 100", "Third");
        String activeVersion = Long.toString(baseVersion + 2);
        assertFails(importText(conflicting), "changed \"r100\"");
        assertThat(assertSucceeds(importText(conflicting, "--dry-run")))
                .contains(
                        "~ r100: party=Müller 100|Horn Traders -> Third",
                        "would be refused",
                        "pass --base-version " + activeVersion);
        assertThat(assertSucceeds(importText(conflicting, "--base-version", activeVersion)))
                .contains("0 added, 1 modified, 0 deleted");
    }

    @Test
    void warnsOnEveryPathOfAnExportedRuleThatALaterVersionDeleted() throws IOException, InterruptedException {
        String export = exportRules("csv");
        assertSucceeds(importText(export.replaceFirst("r100,.*\n", "")));

        for (String option : List.of("--dry-run", "--propose", "--comment=direct")) {
            assertThat(importText(export, option).errors()).contains("shunt: warning", "- r100");
        }
    }

    @Test
    void acceptsAnExportedZeroBoundThatALaterVersionDeleted() throws IOException, InterruptedException {
        String header = "id,action,keyword,max_value_cents\n";
        assertSucceeds(importText(
                header + "ban,block,ivory,\nfree,inspect,gift,'0\n",
                "--base-version",
                Long.toString(baseVersion),
                "--allow-mass-delete"));
        String export = exportRules("csv");
        assertSucceeds(importText(export.replaceFirst("free,.*\n", ""), "--allow-mass-delete"));

        assertSucceeds(importText(export.replace("ivory", "horn")));

        assertThat(exportRules("csv")).contains("horn").doesNotContain("gift");
    }

    @Test
    void takesAnOlderVersionNumberForNoBase() throws IOException {
        assertSucceeds(importText(CATALOG + "urgent,block,Horn Traders,,\n"));

        assertFails(importText(addBaseVersion(CATALOG, baseVersion)), "it has no base_digest");
    }

    @Test
    void refusesAnExportWithAnotherDigest() throws IOException, InterruptedException {
        for (String format : List.of("csv", "json")) {
            String edited = exportRules(format).replace("Norte", format + " Norte");

            assertFails(
                    importText(edited.replaceFirst("(digest(=|\":\"))\\w{16}", "$1" + "f".repeat(16))),
                    "is not of this catalog's history");
            assertThat(assertSucceeds(importText(edited))).contains("1 modified");
        }
    }

    @Test
    void remoteImportWithoutABaseRemovesARuleOnlyIfATerminalConfirmsIt() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("rules.csv"), CATALOG);
        Path tokenFile = Files.writeString(
                directory.resolve("token"), CLUSTER.getDirectory().readToken());
        String[] arguments = {
            "rules",
            "import",
            file.toString(),
            "--token-file=" + tokenFile,
            "--coordinator=" + CLUSTER.getDirectory().getSeedAddresses().getFirst()
        };
        assertSucceeds(importText(CATALOG + "urgent,block,Horn Traders,,\n"));

        assertFails(TestCluster.runCommand(arguments), "changed \"urgent\"");

        assertThat(runAtTerminal("\n", arguments)).contains("- urgent: action=block", "[y/N]", "was not confirmed");
        assertThat(getRules().version()).isEqualTo(baseVersion + 1);
        assertThat(runAtTerminal("y\n", arguments))
                .contains("Published version " + (baseVersion + 2) + " with 201 rules");
    }

    @Test
    void localImportAtATerminalAsksBeforeItRemovesARuleOfItsOwnToken() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("rules.csv"), CATALOG);
        assertSucceeds(importText(CATALOG + "urgent,block,Horn Traders,,\n"));

        assertThat(runAtTerminal(
                        "\n",
                        "rules",
                        "import",
                        file.toString(),
                        "--dir=" + CLUSTER.getDirectory().getRoot()))
                .contains("- urgent: action=block", "[y/N]", "was not confirmed");
        assertThat(getRules().version()).isEqualTo(baseVersion + 1);
    }

    @Test
    void replacesOnlyTheRulesOfItsSource() throws IOException, InterruptedException {
        assertSucceeds(importText(HEADER + "ofac-1,block,Velmatek,,\n", "--source", "ofac"));
        assertThat(assertSucceeds(importText(HEADER + "ofac-2,block,Quorvane,,\n", "--source", "ofac")))
                .contains("+ ofac-2: action=block, party=Quorvane, source=ofac", "1 added, 0 modified, 1 deleted");

        for (String text : List.of(CATALOG, exportRules("csv"))) {
            assertThat(assertSucceeds(importText(text))).contains("0 added, 0 modified, 0 deleted", "with 202 rules");
        }
        assertFails(importText(CATALOG, "--source", ""), "source=\"\" is invalid");
        assertThat(assertSucceeds(importText(HEADER, "--source", "ofac", "--allow-mass-delete")))
                .contains("with 201 rules");
    }

    @Test
    void revertsOneVersionWhereARollbackWouldRemoveALaterBan() throws IOException {
        String mistake = CATALOG.replace("r100,block", "r100,inspect");
        assertSucceeds(importText(mistake));
        assertSucceeds(importText(mistake + "urgent,block,Horn Traders,,\n"));

        assertFails(CLUSTER.run("rules", "rollback", Long.toString(baseVersion)), "changed \"urgent\"");
        assertThat(assertSucceeds(CLUSTER.run("rules", "revert", Long.toString(baseVersion + 1))))
                .contains("~ r100: action=inspect -> block", "0 added, 1 modified, 0 deleted", "with 202 rules");
    }

    @Test
    void failsADryRunWhosePreviewFails() throws IOException {
        CommandResult result =
                importText(CATALOG + "acme,block,Acme,,\n", "--dry-run", "--token-file", createAnalystToken("erin"));

        assertThat(result.output()).contains("+ acme", "nothing was published");
        assertFails(result, "PERMISSION_DENIED: the preview is incomplete");
    }

    @Test
    void requiresConfirmationIfFileOmitsManyRulesOfALargeOrSmallCatalog() throws IOException {
        assertSucceeds(importText(createCatalog(2_000), "--allow-mass-delete"));
        assertFails(importText(createCatalog(1_899)), "deletes 101 of 2000 rules");
        assertSucceeds(importText(createCatalog(1_900)));
        assertSucceeds(importText(createCatalog(80), "--allow-mass-delete"));
        assertFails(importText(createCatalog(70)), "deletes 10 of 80 rules");
        assertSucceeds(importText(createCatalog(71)));
    }

    @Test
    void previewsChangedVerdictsWithoutPublishing() throws IOException {
        CLUSTER.getClient()
                .store(
                        List.of(createScan("DRY-1", "Acme Tools Ltd"), createScan("DRY-2", "Other")),
                        TestCluster.TIMEOUT)
                .join();
        assertThat(assertSucceeds(importText(CATALOG + "acme,block,ACME TOOLS,,\n", "--dry-run")))
                .contains("+ acme: action=block, party=ACME TOOLS", "1 added, 0 modified, 0 deleted")
                .containsPattern("1 of \\d+ scans since")
                .containsPattern("DRY-1 .* clear +block \\(acme\\)")
                .doesNotContain("DRY-2");
        assertThat(getRules().version()).isEqualTo(baseVersion);
    }

    @Test
    void rollsBackAsNewVersion() throws IOException {
        List<Rule> original = getRules().rules();
        assertSucceeds(importText(CATALOG.replace("r100,block", "r100,inspect")));
        String base = Long.toString(baseVersion);
        assertThat(assertSucceeds(CLUSTER.run("rules", "diff", base))).contains("~ r100: action=block -> inspect");

        assertSucceeds(CLUSTER.run("rules", "rollback", base));
        assertThat(getRules()).extracting(RuleSet::version, RuleSet::rules).containsExactly(baseVersion + 2, original);
        assertThat(assertSucceeds(CLUSTER.run("rules", "history", "--limit", "3"))
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("VERSION"),
                        line -> assertThat(line).endsWith("rollback to version " + base),
                        line -> assertThat(line).endsWith("import of rules.txt"),
                        line -> assertThat(line).endsWith("base catalog"));
    }

    @Test
    void testsScansAgainstVersionOrDraft() throws IOException {
        String scans = Files.writeString(
                        directory.resolve("scans.jsonl"),
                        JsonOutput.format(json -> ScanJson.write(json, createScan("T-1", "NORTE"))))
                .toString();
        assertThat(assertSucceeds(CLUSTER.run("rules", "test", scans))).contains("inspect (a-score)");

        String draft = Files.writeString(directory.resolve("draft.csv"), HEADER + "d,block,Norte,500,\n")
                .toString();
        assertFails(TestCluster.runCommand("rules", "test", scans, "--draft", draft), "pass --score risk=N");
        assertThat(assertSucceeds(
                        TestCluster.runCommand("rules", "test", scans, "--draft", draft, "--score", "risk=500")))
                .contains("block (d)");
    }

    @Test
    void reproducesLoggedVerdictAfterItsRuleChanged() {
        CLUSTER.getClient()
                .screen(new ScreenRequest(List.of(createScan("LOG-1", "MULLER 100 GmbH")), TestCluster.TIMEOUT))
                .join();
        Rule replacement = new Rule(
                "r100", Action.INSPECT, "", Conditions.builder().origin("NA").build());
        TestCluster.publishRules(CLUSTER.getClient(), List.of(replacement));

        assertThat(assertSucceeds(CLUSTER.run("decisions", "LOG-1", "--reproduce")))
                .contains("rule_version=" + baseVersion + ": block (r100)", "Reproduced");
        String dataDirectory =
                CLUSTER.getDirectory().getDataDirectory("intake-0").toString();
        TestCluster.waitUntilAsserted(
                () -> assertThat(assertSucceeds(TestCluster.runCommand("decisions", "LOG-1", "--log", dataDirectory)))
                        .contains("block (r100)"));
        assertFails(CLUSTER.run("decisions", "LOG-2"), "no record of parcel=LOG-2");
        String parcel = "@" + directory.resolve("rules.txt");
        assertFails(CLUSTER.run("decisions", parcel), "no record of parcel=" + parcel);
    }

    @Test
    void findsAVerdictThatOnlyItsCoordinatorsSpoolHas() throws Exception {
        List<String> intakeIds = CLUSTER.getDirectory().getConfig().members().stream()
                .filter(member -> member.role() == NodeRole.INTAKE)
                .map(MemberConfig::id)
                .toList();
        CLUSTER.getProcesses().kill(intakeIds);
        try {
            CLUSTER.getClient()
                    .screen(new ScreenRequest(List.of(createScan("LOG-3", "MULLER 100 GmbH")), Duration.ofSeconds(3)))
                    .join();

            String dataDirectory =
                    CLUSTER.getDirectory().getDataDirectory("coordinator-0").toString();
            assertThat(assertSucceeds(TestCluster.runCommand("decisions", "LOG-3", "--log", dataDirectory)))
                    .contains("block (r100)");
        } finally {
            CLUSTER.start(intakeIds.toArray(String[]::new));
        }
    }

    private static String exportRules(String format) throws IOException, InterruptedException {
        ProcessBuilder export = TestCluster.createCommandProcess(
                "rules",
                "export",
                "--format",
                format,
                "--dir",
                CLUSTER.getDirectory().getRoot().toString());
        export.environment().put("LC_ALL", "C");
        Process process = export.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        String text = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).isZero();
        return text;
    }

    /** Returns the output of a command that reads {@code input} from a pseudoterminal. */
    private static String runAtTerminal(String input, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = TestCluster.createCommandProcess(arguments);
        String commandLine = command.command().stream().collect(Collectors.joining("' '", "'", "'"));
        Process process = command.command("/usr/bin/script", "-qec", commandLine, "/dev/null")
                .start();
        process.outputWriter(UTF_8).append(input).flush();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    private static String createCatalog(int ruleCount) {
        return IntStream.range(0, ruleCount)
                .mapToObj(index -> "n" + index + ",block,Name " + index + ",,\n")
                .collect(Collectors.joining("", HEADER, ""));
    }

    private static String addBaseVersion(String csv, long version) {
        return csv.replaceFirst("\n", ",base_version=" + version + "\n");
    }

    /** Returns the path of the token's file. */
    private String createAnalystToken(String name) throws IOException {
        String token = assertSucceeds(CLUSTER.run("token", "create", name, "--role", "analyst"));
        return Files.writeString(directory.resolve(name), token).toString();
    }

    private CommandResult importText(String content, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("rules.txt"), content);
        return CLUSTER.run(Stream.concat(Stream.of("rules", "import", file.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    private static RuleSet getRules() {
        return CLUSTER.getClient().getRules(TestCluster.TIMEOUT).join();
    }

    private static Scan createScan(String parcel, String shipper) {
        return Scan.builder("intake-0", "1", Instant.now(), parcel)
                .shipper(shipper)
                .build();
    }

    /** Returns the command's output. */
    private static String assertSucceeds(CommandResult result) {
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return result.output();
    }

    private static void assertFails(CommandResult result, String expectedMessage) {
        assertThat(result.errors()).contains(expectedMessage);
        assertThat(result.exitCode()).isEqualTo(1);
    }
}
