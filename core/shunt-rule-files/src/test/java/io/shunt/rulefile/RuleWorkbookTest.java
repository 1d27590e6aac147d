package io.shunt.rulefile;

import static io.shunt.testkit.RandomRules.SCORERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Rule;
import io.shunt.rules.RuleField;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each workbook has two rules, and the cell under test is D2. */
class RuleWorkbookTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            <t>Acme_x000D_</t>                                         => Acme
            <t>Acme|_x000D_&#10;Norte</t>                              => Acme|Norte
            <t>A_x005F_x000D_</t>                                      => A_x000D_
            <r><t>Ac</t></r><r><rPr><b/></rPr><t>me</t></r>            => Acme
            <t>山田商事</t><rPh sb="0" eb="2"><t>ヤマダ</t></rPh>      => 山田商事
            """)
    void readsDisplayedTextOfSharedAndInlineStrings(String xml, String expected) throws IOException {
        byte[] shared =
                replaceXml(createWorkbook("party", sheet -> sheet.value(1, 3, "NAME")), "<t[^>]*>NAME</t>", xml);

        assertThat(readValues(shared, "party")).containsExactly(expected, "");
        assertThat(readValues(createWithCell("party", "t=\"inlineStr\"><is>" + xml + "</is>"), "party"))
                .containsExactly(expected, "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            keyword;      0.96;       0%;         96%
            keyword;      8712345678901; General; 8712345678901
            hs_prefix;    507.1;      0000.00;    0507.10
            hs_prefix;    9601;       #,##0;      9601
            hs_prefix;    930630;     0.00E+00;   930630
            hs_prefix;    8471.41;    General;    8471.41
            hs_prefix;    84.71;      General;    84.71
            hs_prefix;    8471.3091;  0000.0000;  8471.3091
            un_number;    4;          \\U\\N0000; UN0004
            min_weight_g; 1200;       #,##0.00;   1200
            min_value_cents; 0;       #,##0;      0
            min_value_cents; 0;       General;    0
            note;         46579;      yyyy-mm-dd; 2027-07-11
            """)
    void readsFormattedNumber(String field, double value, String format, String expected) throws IOException {
        assertThat(readValues(createWithNumber(field, value, format), field)).containsExactly(expected, "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            party;           46579;  d-mmm;     is the date or time "11-Jul"
            min_weight_g;    46579;  mm-dd-yy;  is the date or time
            keyword;         0.5;    h:mm;      is the date or time "12:00"
            keyword;         0.965;  0%;        but holds 0.965
            hs_prefix;       84718473;  #,##0;   may be one code or several
            hs_prefix;       939601;    #,##0;   may be one code or several
            hs_prefix;       8471.8473; General; may be one code or several
            hs_prefix;       93.9601;   General; may be one code or several
            hs_prefix;       84.85;     General; may be one code or several
            hs_prefix;       93.36;     General; may be one code or several
            hs_prefix;       9301.36;   General; may be one code or several
            min_score;       1;      0%;        min_score="100%" is invalid
            min_value_cents; 450;    $0.00;     min_value_cents="$450.00" is invalid
            min_weight_g;    1200.5; 0;         min_weight_g="1200.5" is invalid
            """)
    void rejectsNumberOfUncertainMeaning(String field, double value, String format, String expectedMessage) {
        assertThatThrownBy(() -> readValues(createWithNumber(field, value, format), field))
                .hasMessageContainingAll("row 2", "cell D2", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ><f>1000*2</f><v>0</v>         => has a formula whose stored result
            ><f>1000*2</f><v/>             => has a formula whose stored result
            t="str"><f>A1</f>              => has a formula whose stored result
            t="e"><f>NA()</f><v>#N/A</v>   => has the error "#N/A"
            t="d"><v>2027-07-11</v>        => is the date
            """)
    void rejectsCellWithoutUsableValue(String xml, String expectedMessage) {
        assertThatThrownBy(() -> readValues(createWithCell("min_weight_g", xml), "min_weight_g"))
                .hasMessageContaining("row 2: cell D2 " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max_weight_g | 0    | #,###                     | hides
            party        | 0    | 0;-0;;@                   | hides
            max_weight_g | 0    | #,##0;-#,##0;\\-           | hides
            max_weight_g | 0    | _-* #,##0_-;-0;_-* \\-??_- | hides
            max_weight_g | 0    | General;General;          | hides
            max_weight_g | 0    | [=0] ;General             | hides
            max_weight_g | 500  | ;;;                       | hides
            max_weight_g | 500  | [>100] ;0                 | hides
            max_weight_g | 50   | [>100]0;;                 | hides
            min_weight_g | 5000 | [<1000]0;#,##0,           | scales
            min_weight_g | 5000 | #,##0,                    | scales
            min_weight_g | 5000 | 0.0,,                     | scales
            """)
    void rejectsNumberThatItsFormatHidesOrScales(String field, double value, String format, String expectedMessage) {
        assertThatThrownBy(() -> readValues(createWithNumber(field, value, format), field))
                .hasMessageContainingAll("cell D2 holds", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[=0]\"\";General",
                "[=0]\"-\";#,##0",
                "[>0]0;;",
                "[>=1000000]0.0,,;0",
                "[Red][<0]0;0",
                "[<5]\"\""
            })
    void readsNumberThatTheSelectedSectionDisplays(String format) throws IOException {
        byte[] workbook = replaceXml(
                createWithNumber("min_weight_g", 2500, "0.000000"),
                "0\\.000000",
                format.replace("\"", "&quot;").replace("<", "&lt;"));

        assertThat(readValues(workbook, "min_weight_g")).containsExactly("2500", "");
    }

    @Test
    void rejectsTextOnlyIfItsFormatHidesIt() throws IOException {
        assertThatThrownBy(() -> readValues(createWithText("keyword", ";;;"), "keyword"))
                .hasMessageContainingAll("cell D2 holds", "hides");
        assertThat(readValues(createWithText("note", ";;;"), "note")).containsExactly("old", "");
        for (String format : List.of("0;-0;;@", "0;;", "0;-0;0;_(@_)", "@")) {
            assertThat(readValues(createWithText("keyword", format), "keyword")).containsExactly("old", "");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0    | cellIs     | equal       | 0      | true
            2500 | cellIs     | equal       | 0      | false
            2500 | cellIs     | greaterThan | 100    | true
            0    | expression |             | $D2=0  | true
            2500 | expression |             | D2=0   | false
            2500 | expression |             | $E2=0  | true
            2500 | cellIs     | between     | 0</formula><formula>9    | false
            2500 | cellIs     | between     | 2500</formula><formula>9 | true
            2500 | cellIs     | between     | 0</formula><formula>E2   | true
            2500 | cellIs     | notBetween  | 1</formula><formula>9000 | false
            0    | cellIs     | notBetween  | 1</formula><formula>9000 | true
            """)
    void rejectsNumberThatAConditionalFormatMayHide(
            int value, String type, String operator, String formula, boolean isRejected) throws IOException {
        String rule =
                "<conditionalFormatting sqref=\"D2:D9\"><cfRule type=\"%s\" dxfId=\"0\" %s><formula>%s</formula></cfRule></conditionalFormatting>"
                        .formatted(type, operator == null ? "" : "operator=\"" + operator + "\"", formula);
        byte[] workbook = replaceXml(
                replaceXml(
                        createWithNumber("max_value_cents", value, "0"),
                        "</sheetData>",
                        "$0" + Matcher.quoteReplacement(rule)),
                "(<dxfs.*)?</styleSheet>",
                "<dxfs><dxf><numFmt numFmtId=\"200\" formatCode=\";;;\"/></dxf></dxfs></styleSheet>");

        if (isRejected) {
            assertThatThrownBy(() -> readValues(workbook, "max_value_cents"))
                    .hasMessageContainingAll("cell D2", "conditional format");
        } else {
            assertThat(readValues(workbook, "max_value_cents")).containsExactly("2500", "");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max_value_cents | FFFFFF |        | 0           | true
            max_value_cents | F2F2F2 |        | 0           | true
            keyword         | FFFFFF |        | @           | true
            max_value_cents | C00000 | C00000 | 0           | true
            max_value_cents |        | 000000 | 0           | true
            max_value_cents |        |        | [White]0    | true
            max_value_cents |        |        | 0;[White]-0 | false
            max_value_cents |        | C00000 | [White]0    | false
            max_value_cents | FFFFFF | C00000 | 0           | false
            max_value_cents | BFBFBF |        | 0           | false
            note            | FFFFFF |        | 0           | false
            """)
    void rejectsConditionThatItsFontColorHides(
            String field, String font, String fill, String format, boolean isRejected) throws IOException {
        byte[] workbook = createWorkbook(field, sheet -> {
            if (format.equals("@")) {
                sheet.value(1, 3, "old");
            } else {
                sheet.value(1, 3, 2500);
            }
            sheet.style(1, 3).format(format).fontColor(font).fillColor(fill).set();
        });

        if (isRejected) {
            assertThatThrownBy(() -> readValues(workbook, field)).hasMessageContainingAll("cell D2", "font color");
        } else {
            assertThat(readValues(workbook, field)).containsExactly("2500", "");
        }
    }

    @Test
    void readsTheColorsOfThePaletteAndAcceptsAnyFontOnAGradient() throws IOException {
        byte[] workbook = createWorkbook("keyword", sheet -> {
            sheet.value(1, 3, "old");
            sheet.style(1, 3).fontColor("FFFFFF").fillColor("C00000").set();
        });
        byte[] onBlue = replaceXml(workbook, "rgb=\"(FF)?C00000\"", "indexed=\"12\"");
        byte[] onWhite = replaceXml(workbook, "rgb=\"(FF)?C00000\"", "indexed=\"9\"");
        byte[] onGradient =
                replaceXml(workbook, "<patternFill[^>]*><fgColor[^>]*C00000.*?</patternFill>", "<gradientFill/>");

        assertThat(readValues(onBlue, "keyword")).containsExactly("old", "");
        assertThat(readValues(onGradient, "keyword")).containsExactly("old", "");
        assertThatThrownBy(() -> readValues(onWhite, "keyword")).hasMessageContaining("font color");
    }

    @Test
    void rejectsNumberThatAConditionalFontColorHides() throws IOException {
        byte[] workbook = replaceXml(
                createWithNumber("min_value_cents", 0, "0"),
                "</sheetData>",
                "$0<conditionalFormatting sqref=\"D2:D9\"><cfRule type=\"cellIs\" dxfId=\"0\" operator=\"equal\"><formula>0</formula></cfRule></conditionalFormatting>");
        String styles = "<dxfs><dxf><font><color rgb=\"FFFFFFFF\"/></font>%s</dxf></dxfs></styleSheet>";
        String fill = "<fill><patternFill><bgColor rgb=\"FFC00000\"/></patternFill></fill>";
        byte[] hidden = replaceXml(workbook, "(<dxfs.*)?</styleSheet>", styles.formatted(""));
        byte[] highlighted = replaceXml(workbook, "(<dxfs.*)?</styleSheet>", styles.formatted(fill));

        assertThatThrownBy(() -> readValues(hidden, "min_value_cents"))
                .hasMessageContainingAll("cell D2", "conditional format");
        assertThat(readValues(highlighted, "min_value_cents")).containsExactly("0", "");
        byte[] highlightedByTwoRules = replaceXml(
                replaceXml(hidden, "</dxfs>", "<dxf>" + fill + "</dxf></dxfs>"),
                "</cfRule>",
                "$0<cfRule type=\"cellIs\" dxfId=\"1\" operator=\"equal\"><formula>0</formula></cfRule>");
        assertThat(readValues(highlightedByTwoRules, "min_value_cents")).containsExactly("0", "");
    }

    @Test
    void readsAWorkbookWithoutNamedStylesFontsAndFills() throws IOException {
        byte[] workbook = replaceXml(createWithNumber("min_weight_g", 2500, "0"), "(?s)<fonts.*</cellStyleXfs>", "");

        assertThat(readValues(workbook, "min_weight_g")).containsExactly("2500", "");
    }

    @Test
    void rejectsNumberThatAFormatOfTheExtensionListMayHide() throws IOException {
        byte[] workbook = replaceXml(createWithNumber("max_value_cents", 2500, "0"), "</worksheet>", """
                <extLst><ext xmlns:x14="urn:x14" xmlns:xm="urn:xm"><x14:conditionalFormattings><x14:conditionalFormatting>
                <x14:cfRule type="expression"><xm:f>Settings!A1=0</xm:f><x14:dxf><numFmt formatCode=";;;"/></x14:dxf></x14:cfRule>
                <xm:sqref>D2:D9</xm:sqref></x14:conditionalFormatting></x14:conditionalFormattings></ext></extLst></worksheet>
                """);

        assertThatThrownBy(() -> readValues(workbook, "max_value_cents"))
                .hasMessageContainingAll("cell D2", "conditional format");
    }

    @Test
    void readsAZeroBoundOnlyIfItWasTypedWithAQuote() throws IOException {
        byte[] text = createWorkbook("max_value_cents", sheet -> {
            sheet.value(1, 3, "0");
            sheet.style(1, 3).format("0.000").set();
        });
        byte[] quoted = replaceXml(text, "<xf (numFmtId=\"[1-9])", "<xf quotePrefix=\"1\" $1");

        assertThatThrownBy(() -> readValues(text, "max_value_cents")).hasMessageContaining("placeholder");
        assertThat(readValues(quoted, "max_value_cents")).containsExactly("0", "");
    }

    @Test
    void rejectsZeroThatTheSheetHidesUnlessItIsANote() throws IOException {
        Consumer<Worksheet> editor = sheet -> sheet.value(1, 3, 0);
        byte[] condition = replaceXml(createWorkbook("party", editor), "<sheetView ", "<sheetView showZeros=\"0\" ");
        byte[] note = replaceXml(createWorkbook("note", editor), "<sheetView ", "<sheetView showZeros=\"0\" ");

        assertThatThrownBy(() -> readValues(condition, "party")).hasMessageContaining("cell D2 holds 0");
        assertThat(readValues(note, "note")).containsExactly("", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"array", "dataTable"})
    void rejectsResultZeroInALaterCellOfAFormulasRange(String type) throws IOException {
        byte[] workbook = replaceXml(
                createWorkbook("max_weight_g", sheet -> {
                    sheet.value(1, 3, 500);
                    sheet.value(2, 3, 0);
                }),
                "<v>500</v>",
                "<f t=\"" + type + "\" ref=\"D2:D1048576\">Feed!B:B</f><v>500</v>");

        assertThatThrownBy(() -> readValues(workbook, "max_weight_g")).hasMessageContaining("cell D3 has a formula");
    }

    @Test
    void readsResultOfFormulaUnlessItIsOutdated() throws IOException {
        byte[] calculated = createWithCell("min_weight_g", "><f>1000*2</f><v>2000</v>");

        assertThat(readValues(calculated, "min_weight_g")).containsExactly("2000", "");
        assertThat(readValues(createWithCell("party", "t=\"str\"><f>T(0)</f><v/>"), "party"))
                .containsExactly("", "");
        byte[] outdated =
                replaceXml(calculated, "</workbook>", "<calcPr calcMode=\"manual\" calcOnSave=\"0\"/></workbook>");
        assertThatThrownBy(() -> readValues(outdated, "min_weight_g")).hasMessageContaining("cell D2 has a formula");
    }

    @Test
    void appliesMergedCellToEachOfItsRows() throws IOException {
        byte[] workbook = createWorkbook("hs_prefix", sheet -> {
            sheet.value(1, 3, "9306");
            sheet.range(1, 3, 2, 3).merge();
        });

        assertThat(readValues(workbook, "hs_prefix")).containsExactly("9306", "9306");
    }

    @Test
    void rejectsCellMergedAcrossColumns() throws IOException {
        byte[] workbook =
                createWorkbook("destination", sheet -> sheet.range(1, 2, 1, 3).merge());

        assertThatThrownBy(() -> readValues(workbook, "destination")).hasMessageContaining("merged cell C2:D2");
    }

    private static List<String> readValues(byte[] workbook, String fieldName) {
        RuleField field = requireNonNull(RuleField.findByName(fieldName));
        List<Rule> rules = RuleFile.parse(workbook, SCORERS).rules();
        return rules.stream()
                .map(rule -> String.join("|", field.getValues(rule)))
                .toList();
    }

    private static byte[] createWithText(String field, String format) throws IOException {
        return createWorkbook(field, sheet -> {
            sheet.value(1, 3, "old");
            sheet.style(1, 3).format(format).set();
        });
    }

    private static byte[] createWithNumber(String field, double value, String format) throws IOException {
        return createWorkbook(field, sheet -> {
            sheet.value(1, 3, value);
            sheet.style(1, 3).format(format).set();
        });
    }

    /** {@code xml} has the cell's attributes, the end of its start tag, and its content. */
    private static byte[] createWithCell(String field, String xml) throws IOException {
        return replaceXml(
                createWorkbook(field, sheet -> sheet.value(1, 3, 1)),
                "<c r=\"D2\".*?</c>",
                "<c r=\"D2\" " + xml + "</c>");
    }

    private static byte[] createWorkbook(String field, Consumer<Worksheet> editor) throws IOException {
        String[][] rows = {{"id", "action", "origin", field}, {"a", "block", "GB"}, {"b", "block", "NA"}};
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Workbook workbook = new Workbook(output, "test", "1.0")) {
            Worksheet sheet = workbook.newWorksheet("Rules");
            for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
                for (int columnIndex = 0; columnIndex < rows[rowIndex].length; columnIndex++) {
                    sheet.value(rowIndex, columnIndex, rows[rowIndex][columnIndex]);
                }
            }
            editor.accept(sheet);
        }
        return output.toByteArray();
    }

    private static byte[] replaceXml(byte[] workbook, String regex, String replacement) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (var source = ZipFile.builder().setByteArray(workbook).get();
                var target = new ZipOutputStream(output)) {
            for (var entry : Collections.list(source.getEntries())) {
                target.putNextEntry(new ZipEntry(entry.getName()));
                target.write(new String(source.getInputStream(entry).readAllBytes(), UTF_8)
                        .replaceFirst(regex, replacement)
                        .getBytes(UTF_8));
            }
        }
        return output.toByteArray();
    }
}
