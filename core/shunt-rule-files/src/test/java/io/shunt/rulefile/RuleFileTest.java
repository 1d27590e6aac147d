package io.shunt.rulefile;

import static io.shunt.testkit.RandomRules.SCORERS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvReader;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.json.JsonOutput;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import io.shunt.rules.RuleIndex;
import io.shunt.rules.format.RuleJson;
import io.shunt.testkit.RandomRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleFileTest {
    private static final String DIGEST = "00123456789e0012";
    private static final Rule IVORY = new Rule(
            "ivory",
            Action.BLOCK,
            "",
            Conditions.builder()
                    .hsPrefix("0507")
                    .origin("NA", "NO")
                    .minWeightG(1200L)
                    .build());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,action,hs_prefix,origin,min_weight_g\nivory,block,0507,NA|NO,1200",
                "id,action,hs_prefix,origin,min_weight_g\nivory,block,0507,NA|NO,1.2000E+03",
                "\uFEFFID;Action;HS Prefix;Origin;MIN_WEIGHT_G\r\nivory;Block;0507;NA | NO|;1200,00\r\n;;;;\r\n",
                "sep=;\rRules, \"2027\"\r\rorigin;id;action;hs_prefix;min_weight_g\rNA|NO;ivory;block;0507;1 200\r",
                "id\taction\ths_prefix\torigin\tmin_weight_g\n\n ivory \tblock\t'0507\tNA|NO\t1200.0\n",
                ",id,action,hs_prefix,origin,min_weight_g,,\n,ivory,block,\"=\"\"0507\"\"\",NA|NO,\"1,200\"\n",
                "\uFEFF{\"rules\": [{\"id\": \"ivory\", \"action\": \"block\", \"hs_prefix\": \"0507\", \"note\": null,"
                        + " \"origin\": [\"NA\", \"NO\"], \"min_weight_g\": 1200}], \"version\": 3}"
            })
    void readsCommonDialects(String content) {
        assertThat(parse(content.getBytes(UTF_8))).containsExactly(IVORY);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            id,action,orign/a,block,GB                    => line 1: unknown header "orign" in column 3
            id,action,origin,Origin/                      => line 1: duplicate header "Origin"
            id,origin/a,GB                                => line 1: the header lacks the column "action"
            a,block,GB/                                   => line 1: found no header row
            a,block,GB/id,action,origin/b,block,GB        => line 1: found a rule above the header row
            id,action,party/a,block,"x/y"//b,block        => line 5: short row with 2 fields, expected 3
            id,action,party/a,block,x/a,block,y           => line 3: id="a" is a duplicate of line 2
            id,action,party/a,block,Acme, Ltd             => line 2: column 4 has the value "Ltd" but no header
            id,action,party/a,block,"x/y"/b,block,"cut    => line 4: malformed or truncated CSV
            id,action,party/a,deny,x                      => line 2: action="deny" is invalid
            id,action,party,origin/a,block,|,GB           => line 2: party="|" has no item
            id,action,hs_prefix/a,block,507/b,block,701   => line 3: rule "b": hs_prefix="701" has an odd number
            id,action,hs_prefix/a,block,50710.96011       => line 2: hs_prefix="50710.96011" suggests a lost leading zero
            id,action,hs_prefix/a,block,50710.1           => line 2: hs_prefix="50710.1" suggests a lost leading zero
            id,action,hs_prefix/a,block,507.1             => line 2: hs_prefix="507.1" suggests a lost leading zero
            id;action;min_weight_g/a;block;1,200          => line 2: min_weight_g="1,200" is ambiguous
            id,action,min_weight_g/a,block,1.5            => line 2: min_weight_g="1.5" is invalid
            id,action,min_weight_g/a,block,1.23E+05       => line 2: min_weight_g="1.23E+05" is invalid
            id,action,min_score/a,block,3000000000        => line 2: min_score=3000000000 is out of range
            {"rules": [/{"id": "a", "hs_prefix": 507}]}   => line 2: rules[0].hs_prefix: found 507
            {"rules": [{"id": "a", "orign": "GB"}]}       => rules[0].orign: unknown field
            {"rules": [{"id": "a", "action": "block"}]}   => line 1: rule "a": at least one condition is required
            {"version": 1}                                => rules is required
            {"rules": [                                   => malformed JSON
            """)
    void reportsCauseAndPhysicalLine(String content, String expectedMessage) {
        assertRejected(content.replace('/', '\n').getBytes(UTF_8), expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0507\n9601", "0507\r\n9601\r\n", "0507, 9601", "0507;9601", "0507 |\n9601", "0507\t9601"})
    void splitsCodesAtCertainSeparators(String cell) {
        assertThat(parse(createCsv("hs_prefix", cell)).getFirst().conditions().hsPrefix())
                .containsExactly("0507", "9601");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '=', textBlock = """
            keyword = ivory, rhino horn
            keyword = ivory;rhino horn
            keyword = ivory / rhino horn
            keyword = 象牙、犀角
            keyword = ivory/rhino horn
            keyword = ivory/ rhino horn
            keyword = 象牙／犀角
            keyword = 7783-06-04
            keyword = 10/22/27
            keyword = 02.09.1975
            keyword = 2027/7/11 0:00
            keyword = 01:30:00 PM
            keyword = 11. Jul
            keyword = Okt 22
            keyword = 11-juil
            keyword = 7月11日
            party = #NV
            party = Fehler:502
            party = Acme|#NV
            party = #Н/Д
            party = #¡REF!
            party = Acme Ltd│Norte SA
            hs_prefix = 12.11.1990
            keyword = ivory~rhino horn
            keyword = ivory • horn
            keyword = 象牙・犀角
            keyword = 8.71235E+12
            party = Acme Ltd~Norte SA
            party = Acme Ltd; Norte SA
            party = #N/A
            party = #NAME?
            party = 11-Jul
            hs_prefix = 0507 9601
            hs_prefix = 0507.10 9601
            hs_prefix = 93.01 93.02
            hs_prefix = 93.01. 93.02
            hs_prefix = 9306.30 93.07
            hs_prefix = 93.01..93.02
            hs_prefix = 9301..9302
            hs_prefix = 36 9301
            hs_prefix = 36 93.01
            hs_prefix = 36 93
            hs_prefix = 36. 93.
            hs_prefix = 9301 93.02
            """)
    void rejectsAmbiguousCellButImportsItsExport(String field, String text) throws IOException {
        assertThatThrownBy(() -> parse(createCsv(field, text.replace("~", "\r\n"))))
                .hasMessageStartingWith("line 2: " + field + "=")
                .hasMessageEndingWith("(cell C2)");

        List<Rule> rules = parse("[{\"id\": \"a\", \"action\": \"block\", \"%s\": [\"%s\"]}]"
                .formatted(field, text.replace("~", "\\r\\n"))
                .getBytes(UTF_8));
        assertThat(parse(exportCsv(rules))).isEqualTo(rules);
    }

    @ParameterizedTest
    @ValueSource(strings = {"93.06", "9306 30.10", "93 06 30", "93.06.30", "93.06 30", "9306 30 10", "9306.30 10"})
    void readsAnHsPrefixWithSeparatorsAsOneItem(String prefix) throws IOException {
        assertThat(parse(createCsv("hs_prefix", prefix)))
                .singleElement()
                .extracting(rule -> RuleField.HS_PREFIX.getValues(rule))
                .isEqualTo(List.of(prefix));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".223",
                "007",
                "012345678905",
                "123456789012",
                "7.60",
                "1,000",
                "50%",
                "$100",
                "100 €",
                "(123)",
                "1e5",
                "75-09-2",
                "10/22",
                "1 1/2",
                "1:30",
                "5 pm",
                "March 5",
                "5. März",
                "SEPT2",
                "２２３",
                "true",
                "#N/A",
                "'.223",
                "EUR 5",
                "Doğru",
                "5 Ft",
                "Sat May 5"
            })
    void exportsTextThatASpreadsheetWouldConvertWithAnEscape(String text) throws IOException {
        List<Rule> rules = List.of(new Rule(
                text, Action.BLOCK, text, Conditions.builder().keyword(text).build()));

        for (RuleField field : List.of(RuleField.ID, RuleField.KEYWORD, RuleField.NOTE)) {
            assertThat(CellText.format(field, List.of(text)))
                    .containsPattern("^['\\\\]")
                    .isNotEqualTo(text);
        }
        assertThat(parse(exportCsv(rules))).isEqualTo(rules);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rule-17", "r100", "t1", "top-10", "930630", "H2O2", "A/C unit", "'t Hooft", "Acme 2000"})
    void leavesOrdinaryTextAsItIs(String text) {
        assertThat(CellText.format(RuleField.KEYWORD, List.of(text))).isEqualTo(text);
        assertThat(parse(createCsv("keyword", text)).getFirst().conditions().keyword())
                .containsExactly(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Norte A/S", "Velmatek / Quorvane", "17 NOVEMBER", "7-11"})
    void readsANameWithASlashOrAMonthAsOneItem(String name) {
        assertThat(parse(createCsv("party", name)).getFirst().conditions().party())
                .containsExactly(name);
    }

    @ParameterizedTest
    @ValueSource(ints = {32_767, 65_535})
    void rejectsAListThatFillsASpreadsheetsCellButImportsItsExport(int length) throws IOException {
        String cell = "Velmatek Trading|".repeat(4_000).substring(0, length);
        assertRejected(createCsv("party", cell), "may be truncated");

        List<Rule> rules = parse(createCsv("party", cell + "|"));
        assertThat(parse(exportCsv(rules))).isEqualTo(rules);
    }

    @ParameterizedTest
    @ValueSource(strings = {"R22", "R-22", "RM50", "5 KM", "HK$5", "ІСТИНА"})
    void escapesAKeywordThatIsAValueInSomeCountry(String text) {
        assertThat(CellText.format(RuleField.KEYWORD, List.of(text))).isEqualTo("'" + text);
        assertThat(CellText.parseText("'" + text)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,action,party,keyword\na,block,Acme Co.,Ltd.,\nb,block,Norte Co.,Ltd.,\n",
                "id,action,party,keyword\na,block,Acme Co., Ltd.\nb,block,,ivory\n",
                "id,action,party,keyword\na,block,Acme,S.A. de C.V.\n",
                "id,action,party,keyword\na,block,TARVELLI, Osvin\n",
                "id,action,keyword,party\na,block,ivory, rhino horn\n"
            })
    void rejectsAValueThatContinuesInTheNextColumn(String csv) {
        assertRejected(csv.getBytes(UTF_8), "may be one value");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,block,Acme,spa|", "a, block, Acme, ivory", "a,block,Acme,ivory", "a,block,,spa"})
    void acceptsAKeywordAfterAParty(String row) {
        assertThat(parse(("id,action,party,keyword\n" + row).getBytes(UTF_8))).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            keyword   => ivory, rhino horn
            keyword   => coral\\ntortoise shell
            keyword   => #N/A
            party     => Velmatek; Quorvane Metals
            party     => Norte|Velmatek; Quorvane Metals
            hs_prefix => 9301 9306
            hs_prefix => 36.01 36.02
            hs_prefix => 2844..2845
            hs_prefix => 8708\\n9306
            """)
    void rejectsAnAmbiguousJsonStringButReadsAnArrayElement(String field, String value) {
        String json = "[{\"id\": \"a\", \"action\": \"block\", \"" + field + "\": VALUE}]";

        assertRejected(json.replace("VALUE", '"' + value + '"').getBytes(UTF_8), "an array");
        assertThat(parse(json.replace("VALUE", "[\"" + value + "\"]").getBytes(UTF_8)))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            keyword | ivory, rhino horn
            party   | Velmatek; Quorvane
            """)
    void rejectsAnArrayElementThatMayBeSeveralItemsUnlessItsRuleHasIt(String field, String item) {
        RuleFile file = RuleFile.parse(
                "[{\"id\": \"a\", \"action\": \"block\", \"%s\": [\"%s\"]}]"
                        .formatted(field, item)
                        .getBytes(UTF_8),
                SCORERS);

        assertThatThrownBy(() -> file.checkArrayElements(List::of)).hasMessageContaining("one item or several");
        assertThatCode(() -> file.checkArrayElements(file::rules)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,action,keyword,note\na,block,ivory,\"\nb,block,horn,\"\n",
                "id;action;keyword;note\r\na;block;ivory;\"\r\nb;inspect;horn;x\r\nc;block;jade;\"\r\n",
                "id,note,action,keyword\na,\",block,ivory\nb,\",block,horn\n"
            })
    void rejectsRowsBetweenTwoStrayQuotes(String csv) {
        assertRejected(csv.getBytes(UTF_8), "encloses the row of another rule");
    }

    @Test
    void readsANoteWithAnActionInALineThatIsNoRow() {
        String note = "Order 2026/14\nIf sealed, inspect, then call customs";

        assertThat(parse(("id,action,keyword,note\na,block,x,\"" + note + "\"\n").getBytes(UTF_8)))
                .extracting(Rule::note)
                .containsExactly(note);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "'", "''"})
    void reimportsAnExportWhoseNoteResemblesRows(String prefix) throws IOException {
        for (String note : List.of(
                "x\nIf sealed, inspect, then call",
                "block\nx",
                ("b,block" + ",x".repeat(30) + "\n").repeat(3).strip())) {
            List<Rule> rules = List.of(new Rule("a", Action.BLOCK, prefix + note, IVORY.conditions()));

            assertThat(parse(exportCsv(rules))).isEqualTo(rules);
        }
    }

    @Test
    void rejectsAMaxWeightOfZeroBesideAnotherConditionUnlessItIsEscapedOrExported() throws IOException {
        String csv = "id,action,party,max_weight_g\na,block,%s,%s\n";
        List<Rule> rules = parse(csv.formatted("Velmatek", "'0").getBytes(UTF_8));

        assertRejected(csv.formatted("Velmatek", "0").getBytes(UTF_8), "placeholder");
        assertRejected(csv.formatted("Velmatek", "0.0").getBytes(UTF_8), "placeholder");
        assertThat(rules.getFirst().conditions().maxWeightG()).isZero();
        assertThat(parse(exportCsv(rules))).isEqualTo(rules);
        assertThat(parse(csv.formatted("", "0").getBytes(UTF_8))).hasSize(1);
    }

    @Test
    void rejectsAMaxValueOfZeroThatAProgramWroteForAnEmptyCell() throws IOException {
        String csv = "id,action,party,max_value_cents\na,block,Velmatek,%s\nb,block,Quorvane,%s\n";
        List<Rule> escaped = parse(csv.formatted("'0", "500").getBytes(UTF_8));

        assertRejected("id,action,party,max_value_cents\na,block,Velmatek,0\n".getBytes(UTF_8), "placeholder");
        assertRejected(csv.formatted("500", "0.0").getBytes(UTF_8), "line 3: max_value_cents=0");
        assertThat(escaped.getFirst().conditions().maxValueCents()).isZero();
        assertThat(parse(exportCsv(escaped))).isEqualTo(escaped);
        assertThat(parse(csv.formatted("'0", "").getBytes(UTF_8))).hasSize(2);
    }

    @Test
    void rejectsAMaxValueOfZeroThatAProgramWroteForOnlySomeEmptyCells() {
        byte[] csv = "id,action,party,max_value_cents\na,block,Velmatek,0\nb,block,Quorvane,\n".getBytes(UTF_8);

        assertRejected(csv, "placeholder");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,action,keyword,max_value_cents,base_digest=0123456789abcdef\nivory,block,ivory,0,\n",
                "[{\"id\": \"ivory\", \"action\": \"block\", \"keyword\": \"ivory\", \"max_weight_g\": 0}]"
            })
    void rejectsAZeroBoundInAnExportOrJsonUnlessItsRuleHasIt(String text) {
        RuleFile file = RuleFile.parse(text.getBytes(UTF_8), SCORERS);
        List<Rule> unbounded = List.of(new Rule("ivory", Action.BLOCK, "", IVORY.conditions()));

        assertThatThrownBy(() -> file.checkZeros(List::of)).hasMessageContaining("placeholder");
        assertThatThrownBy(() -> file.checkZeros(() -> unbounded)).hasMessageContaining("placeholder");
        assertThatCode(() -> file.checkZeros(file::rules)).doesNotThrowAnyException();
    }

    @Test
    void readsColumnsOfRemarksAsTheNote() {
        String csv =
                "id,action,keyword,note,Remarks\na,block,x,,\"Checked:\nblock it, then inspect\"\nb,block,y,first,second\n";

        assertThat(parse(csv.getBytes(UTF_8)))
                .extracting(Rule::note)
                .containsExactly("Checked:\nblock it, then inspect", "first; second");
    }

    @Test
    void readsAJsonStringThatResemblesADate() {
        String json = "[{\"id\": \"a\", \"action\": \"block\", \"keyword\": \"7783-06-4\"}]";

        assertThat(parse(json.getBytes(UTF_8)).getFirst().conditions().keyword())
                .containsExactly("7783-06-4");
    }

    @Test
    void readsASpacedCodeWhoseSecondWordIsNoHeading() {
        assertThat(parse(createCsv("hs_prefix", "8471 3010"))
                        .getFirst()
                        .conditions()
                        .hsPrefix())
                .containsExactly("8471 3010");
    }

    @Test
    void splitsItemsAtAFullWidthBar() {
        assertThat(parse(createCsv("keyword", "象牙｜犀角")).getFirst().conditions().keyword())
                .containsExactly("象牙", "犀角");
    }

    @Test
    void rejectsADamagedIdUnlessItIsEscaped() {
        assertRejected("id,action,party\n#NV,block,x\n".getBytes(UTF_8), "write '#NV (cell A2)");
        assertThat(parse("id,action,party\n'#NV,block,x\nset-12,block,x\n1.2.10,block,x\n".getBytes(UTF_8)))
                .extracting(Rule::id)
                .containsExactly("#NV", "set-12", "1.2.10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,action,party,keyword\nz,block,x,\na,block,Acme Co.,Ltd.,\n",
                "id,action,party,keyword\nz,block,TARVELLI,Osvin,\na,block,MORVIK,Anna,\n",
                "id,action,min_weight_g,max_weight_g\nz,block,2,500,\na,block,1,200,\n",
                "\nid,action,party,keyword\na,block,Acme Co., Ltd.,\n",
                "\nid,action,party,keyword\na,block,Acme Co.,Ltd.,\n",
                "\nid,action,party,keyword\na,block,Acme Co.,Ltd.,\nz,block,x,\n",
                "id,action,party,min_weight_g,max_weight_g\nz,block,x,,\na,block,x,2,500,\n",
                "\nid,action,origin,party,keyword\na,block,IR,Acme Co., Ltd.,\nb,block,IR,Velmatek, Inc.,\n",
                "id;action;keyword;party;note\nz;block;x;;\na;block;ivory;tusk;;\n",
                "id,action,party,keyword,note,base_digest=5f0c5f0c5f0c5f0c,base_version=1\nz,block,x,,,,\na,block,Acme, Ltd.,,,,\n"
            })
    void rejectsARowThatAnUnquotedSeparatorHasShifted(String content) {
        assertRejected(content.getBytes(UTF_8), "line 3: the row has");
    }

    @Test
    void acceptsATrailingSeparator() {
        List<Rule> expected = parse("id,action,party,keyword\na,block,x,y\nb,block,x,\n".getBytes(UTF_8));

        assertThat(parse("id,action,party,keyword\na,block,x,y,\nb,block,x,,\n".getBytes(UTF_8)))
                .isEqualTo(expected);
        assertThat(parse("id, action, party, keyword\na, block, x, y,\nb, block, x,,\n".getBytes(UTF_8)))
                .isEqualTo(expected);
        assertThat(parse("id,action,party,keyword\na,block,x,y\nb,block,x,,\n".getBytes(UTF_8)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"#E;", "#N/A,", "#A|"})
    void importsTheExportOfAKeywordWithPunctuation(String keyword) throws IOException {
        List<Rule> rules = parse("[{\"id\": \"a\", \"action\": \"block\", \"keyword\": [\"%s\"]}]"
                .formatted(keyword)
                .getBytes(UTF_8));

        assertThat(parse(exportCsv(rules))).isEqualTo(rules);
    }

    @Test
    void keepsCommasWithinNamesAndRejectsThemWithinCodes() {
        assertThat(parse(createCsv("party", "Acme Co., Ltd."))
                        .getFirst()
                        .conditions()
                        .party())
                .containsExactly("Acme Co., Ltd.");
        assertThat(parse(createCsv("keyword", "2,4-D")).getFirst().conditions().keyword())
                .containsExactly("2,4-D");
        assertRejected(createCsv("hs_prefix", "9601,10"), "may be one item or several");
        assertRejected(createCsv("un_number", "3,480"), "may be one item or several");
    }

    @Test
    void readsVersionOfExportWithAppendedRow() throws IOException {
        String row = "added,block,Acme" + ",".repeat(RuleField.ALL.indexOf(RuleField.NOTE) - 2) + "\n";
        RuleFile file = RuleFile.parse((new String(exportCsv(List.of(IVORY)), UTF_8) + row).getBytes(UTF_8), SCORERS);

        assertThat(file.version()).isEqualTo(1);
        assertThat(file.digest()).isEqualTo(DIGEST);
        assertThat(file.rules()).extracting(Rule::id).containsExactly("ivory", "added");
    }

    @Test
    void rejectsOtherEncodings() {
        String content = "id,action,party\r\na,block,x\r\nb,block,Müller\r\n";
        assertRejected(content.getBytes(ISO_8859_1), "line 3: byte 0xFC is not UTF-8");
        assertRejected(content.replace('ü', 'u').getBytes(UTF_16LE), "line 1: byte 0x00 is not UTF-8");
        assertRejected(new byte[0], "the file is empty");
    }

    @Test
    void readsWorkbookWithTitleAndFormattedNumbers() throws IOException {
        assertThat(parse(createWorkbook(_ -> {}))).containsExactly(IVORY);
    }

    @Test
    void rejectsWorkbookWithInvalidCell() throws IOException {
        assertRejected(createWorkbook(sheet -> sheet.value(3, 3, "UK")), "row 4: rule \"ivory\": origin=\"UK\"");
        assertRejected(
                createWorkbook(sheet -> sheet.formula(3, 4, "1+1")),
                "row 4: cell E4 has a formula whose stored result is missing");
        assertRejected(
                createWorkbook(sheet -> writeHeader(sheet.getWorkbook().newWorksheet("More"))),
                "all have a header row");
    }

    @Property(tries = 30, seed = "3")
    void importsExportWithEmptyDiff(@ForAll long seed) throws IOException {
        List<Rule> rules = new RandomRules(seed).createRules(200);
        assertThat(parse(exportJson(rules))).isEqualTo(rules);
        byte[] csv = exportCsv(rules);
        assertThat(RuleDiff.compute(rules, parse(csv))).isEqualTo(new RuleDiff(List.of(), List.of(), List.of()));
        assertThat(CsvReader.builder().ofCsvRecord(new String(csv, UTF_8)).stream()
                        .flatMap(row -> row.getFields().stream()))
                .noneMatch(cell -> cell.matches("(?s)[=+@\\s-].*") && !cell.matches("-\\d+"));
    }

    @Test
    void rejectsArchiveWithoutWorkbook() throws IOException {
        var output = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(output)) {
            zip.putNextEntry(new ZipEntry("[Content_Types].xml"));
            zip.write("<Types/>".getBytes(UTF_8));
        }

        assertThatThrownBy(() -> parse(output.toByteArray()))
                .hasMessageContaining("unsupported workbook; save it as xlsx");
    }

    @Test
    void listsAddedModifiedAndDeletedRules() {
        List<Rule> before = new RandomRules(1).createRules(3);
        Rule modified =
                new Rule("r1", before.get(1).action(), "new", before.get(1).conditions());
        RuleDiff diff = RuleDiff.compute(before, List.of(IVORY, modified, before.get(0)));
        assertThat(diff.getUpserts()).containsExactly(IVORY, modified);
        assertThat(diff.getDeletedIds()).containsExactly("r2");
        assertThat(diff.modified().getFirst().findChangedFields()).containsExactly(RuleField.NOTE);
    }

    @Property(tries = 20, seed = "4")
    void acceptsOrCleanlyRejectsMutatedFile(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<Rule> rules = new RandomRules(seed).createRules(3);
        byte[] syntax = ",;\"'|\\\r\n\t=-.0e{}[]: \0".getBytes(UTF_8);
        for (byte[] original : List.of(exportCsv(rules), exportJson(rules), createWorkbook(_ -> {}))) {
            for (int attempt = 0; attempt < 100; attempt++) {
                byte[] content = Arrays.copyOf(
                        original, random.nextInt(4) == 0 ? random.nextInt(1, original.length) : original.length);
                for (int count = random.nextInt(4); count > 0; count--) {
                    content[random.nextInt(content.length)] =
                            random.nextBoolean() ? syntax[random.nextInt(syntax.length)] : (byte) random.nextInt();
                }
                List<Rule> accepted;
                try {
                    accepted = parse(content);
                } catch (ShuntException e) {
                    assertThat(e.getMessage()).isNotBlank();
                    continue;
                }
                assertThat(RuleIndex.build(accepted, SCORERS).getRuleCount()).isEqualTo(accepted.size());
                assertThat(RuleDiff.compute(accepted, parse(exportCsv(accepted)))
                                .isEmpty())
                        .isTrue();
            }
        }
    }

    @Test
    void readsAndExportsModeAndMatchInEveryFormat() throws IOException {
        String csv =
                "id,action,Mode,party,Match\na,block,Shadow,Velma,FUZZY\nb,block,enforce,Ian,whole_name\nc,block,,Dov,tokens\n";
        List<Rule> expected = List.of(
                createPartyRule("a", "Velma", NameMatch.FUZZY).withMode(RuleMode.SHADOW),
                createPartyRule("b", "Ian", NameMatch.WHOLE_NAME),
                createPartyRule("c", "Dov", NameMatch.TOKENS));
        byte[] workbook = createWorkbook(sheet -> {
            List<String> cells = List.of(csv.split("[,\n]", 0));
            for (int index = 0; index < cells.size(); index++) {
                sheet.value(2 + index / 5, index % 5, cells.get(index));
            }
        });

        for (byte[] content : List.of(csv.getBytes(UTF_8), workbook, exportCsv(expected), exportJson(expected))) {
            assertThat(parse(content)).isEqualTo(expected);
        }
        assertThat(new String(exportCsv(expected.subList(2, 3)), UTF_8)).doesNotContain("mode", "match");
        assertRejected(
                csv.replace("Shadow", "trial").getBytes(UTF_8),
                "mode=\"trial\" is invalid, expected \"enforce\" or \"shadow\"");
        assertRejected(csv.replace("FUZZY", "near").getBytes(UTF_8), "match=\"near\" is invalid");
    }

    private static Rule createPartyRule(String id, String name, NameMatch match) {
        return new Rule(
                id,
                Action.BLOCK,
                "",
                Conditions.builder().party(name).match(match).build());
    }

    private static byte[] createCsv(String field, String cell) {
        return "id,action,%s\na,block,\"%s\"\n".formatted(field, cell).getBytes(UTF_8);
    }

    private static byte[] createWorkbook(Consumer<Worksheet> editor) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Workbook workbook = new Workbook(output, "test", "1.0")) {
            workbook.newWorksheet("Notes").value(0, 0, "The rules are on the next sheet");
            Worksheet sheet = workbook.newWorksheet("Rules");
            sheet.value(0, 0, "Screening rules");
            writeHeader(sheet);
            sheet.value(3, 0, "ivory");
            sheet.value(3, 1, "block");
            sheet.value(3, 2, 507);
            sheet.style(3, 2).format("0000").set();
            sheet.value(3, 3, "NA|NO");
            sheet.value(3, 4, 1200.0);
            editor.accept(sheet);
        }
        return output.toByteArray();
    }

    private static void writeHeader(Worksheet sheet) {
        List<String> headers = List.of("ID", "Action", "hs_prefix", "origin", "min_weight_g", "note");
        headers.forEach(header -> sheet.value(2, headers.indexOf(header), header));
    }

    private static byte[] exportCsv(List<Rule> rules) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        RuleCsv.write(new RuleSet(1, rules, DIGEST), output);
        return output.toByteArray();
    }

    private static byte[] exportJson(List<Rule> rules) {
        return JsonOutput.format(json -> RuleJson.writeRuleSet(json, new RuleSet(1, rules, DIGEST)))
                .getBytes(UTF_8);
    }

    private static List<Rule> parse(byte[] content) {
        return RuleFile.parse(content, SCORERS).rules();
    }

    private static void assertRejected(byte[] content, String expectedMessage) {
        assertThatThrownBy(() -> parse(content))
                .isInstanceOf(ShuntException.class)
                .hasMessageContaining(expectedMessage);
    }
}
