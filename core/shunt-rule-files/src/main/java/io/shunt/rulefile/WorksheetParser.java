package io.shunt.rulefile;

import static java.util.Objects.requireNonNullElse;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.rulefile.Worksheet.Cell;
import io.shunt.rulefile.Worksheet.InvalidCell;
import io.shunt.rulefile.Worksheet.NumberCell;
import io.shunt.rulefile.Worksheet.TextCell;
import io.shunt.rules.RuleField;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.poi.openxml4j.exceptions.OpenXML4JException;
import org.apache.poi.openxml4j.opc.OPCPackage;
import org.apache.poi.openxml4j.util.ZipFileZipEntrySource;
import org.apache.poi.ss.SpreadsheetVersion;
import org.apache.poi.ss.usermodel.CellStyle;
import org.apache.poi.ss.usermodel.ExcelNumberFormat;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;
import org.apache.poi.util.XMLHelper;
import org.apache.poi.xssf.eventusermodel.ReadOnlySharedStringsTable;
import org.apache.poi.xssf.eventusermodel.XSSFReader;
import org.apache.poi.xssf.model.SharedStrings;
import org.apache.poi.xssf.model.StylesTable;
import org.apache.poi.xssf.usermodel.XSSFCellStyle;
import org.apache.poi.xssf.usermodel.XSSFRichTextString;
import org.jspecify.annotations.Nullable;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTDxf;
import org.xml.sax.SAXException;

/**
 * Parses the visible sheets of an xlsx file. POI's object model needs gigabytes for a large catalog, and its streaming sheet
 * handler reports neither merged ranges nor formulas without a result, so this reads the cell elements itself.
 */
final class WorksheetParser {
    private static final long MAX_UNCOMPRESSED_BYTES = 2L * RuleFile.MAX_BYTES;
    private static final Cell UNEVALUATED_FORMULA = new InvalidCell(
            "has a formula whose stored result is missing, outdated or 0; recalculate it or type the value");

    private final SharedStrings sharedStrings;
    private final @Nullable StylesTable styles;
    private final Set<String> hiddenSheetNames = new HashSet<>();
    private final Map<Integer, ExcelNumberFormat> formatByStyleIndex = new HashMap<>();
    private final Map<Integer, CellColors> colorsByStyleIndex = new HashMap<>();
    private final Map<Integer, Boolean> quotedByStyleIndex = new HashMap<>();
    private boolean hasOutdatedResults;

    /** The ranges of the array and data table formulas that reach the current row. Only their first cell stores the formula. */
    private final List<CellRangeAddress> formulaRanges = new ArrayList<>();

    private boolean hidesZeros;

    private WorksheetParser(SharedStrings sharedStrings, @Nullable StylesTable styles) {
        this.sharedStrings = sharedStrings;
        this.styles = styles;
    }

    static List<Worksheet> parse(byte[] content) {
        try (ZipFile zip = ZipFile.builder().setByteArray(content).get()) {
            if (zip.stream().unwrap().mapToLong(ZipEntry::getSize).sum() > MAX_UNCOMPRESSED_BYTES) {
                throw new ShuntException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the uncompressed workbook is larger than " + MAX_UNCOMPRESSED_BYTES + " bytes");
            }
            OPCPackage parts = OPCPackage.open(new ZipFileZipEntrySource(zip));
            XSSFReader reader = new XSSFReader(parts);
            SharedStrings strings = new ReadOnlySharedStringsTable(parts, /* includePhoneticRuns= */ false);
            return new WorksheetParser(strings, reader.getStylesTable()).parseSheets(reader);
        } catch (ShuntException e) {
            throw e;
        } catch (IOException | OpenXML4JException | SAXException | XMLStreamException | RuntimeException e) {
            // The library reports damaged parts with unchecked exceptions of many types.
            throw ShuntException.invalidArgument(
                    "malformed, truncated or unsupported workbook; save it as xlsx or CSV UTF-8: " + e.getMessage());
        }
    }

    private List<Worksheet> parseSheets(XSSFReader reader) throws IOException, OpenXML4JException, XMLStreamException {
        parseWorkbook(openXml(reader.getWorkbookData()));
        List<Worksheet> sheets = new ArrayList<>();
        for (XSSFReader.SheetIterator iterator = reader.getSheetIterator(); iterator.hasNext(); ) {
            try (InputStream input = iterator.next()) {
                if (!hiddenSheetNames.contains(iterator.getSheetName())) {
                    sheets.add(parseSheet(iterator.getSheetName(), openXml(input)));
                }
            }
        }
        return sheets;
    }

    private void parseWorkbook(XMLStreamReader xml) throws XMLStreamException {
        while (findNextElement(xml, "workbook")) {
            if (xml.getLocalName().equals("sheet")
                    && !getAttribute(xml, "state", "visible").equals("visible")) {
                hiddenSheetNames.add(getAttribute(xml, "name", ""));
            } else if (xml.getLocalName().equals("calcPr")) {
                hasOutdatedResults = getAttribute(xml, "calcCompleted", "1").matches("0|false")
                        || (getAttribute(xml, "calcMode", "auto").equals("manual")
                                && getAttribute(xml, "calcOnSave", "1").matches("0|false"));
            }
        }
    }

    private Worksheet parseSheet(String name, XMLStreamReader xml) throws XMLStreamException {
        Worksheet sheet = new Worksheet(name, new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
        int rowIndex = -1;
        int columnIndex = -1;
        formulaRanges.clear();
        hidesZeros = false;
        while (findNextElement(xml, "worksheet")) {
            // A row or cell without a reference follows its predecessor.
            String reference = getAttribute(xml, "r", "");
            switch (xml.getLocalName()) {
                case "sheetView" ->
                    hidesZeros |= getAttribute(xml, "showZeros", "1").matches("0|false");
                case "row" -> {
                    rowIndex = reference.isEmpty() ? rowIndex + 1 : Integer.parseInt(reference) - 1;
                    columnIndex = -1;
                }
                case "c" -> {
                    columnIndex = reference.isEmpty() ? columnIndex + 1 : new CellAddress(reference).getColumn();
                    Objects.checkIndex(columnIndex, SpreadsheetVersion.EXCEL2007.getMaxColumns());
                    Cell cell = parseCell(xml, rowIndex, columnIndex);
                    if (cell != null) {
                        sheet.rows()
                                .computeIfAbsent(rowIndex, _ -> new TreeMap<>())
                                .put(columnIndex, cell);
                    }
                }
                case "mergeCell" -> sheet.mergedRanges().add(CellRangeAddress.valueOf(getAttribute(xml, "ref", "")));
                case "conditionalFormatting" -> parseConditionalFormats(xml, sheet.conditionalFormats());
                default -> {}
            }
        }
        return sheet;
    }

    private void parseConditionalFormats(XMLStreamReader xml, List<ConditionalFormat> formats)
            throws XMLStreamException {
        // In the sheet's extension list, the references are an element after the rules, and a rule contains its format.
        String references = getAttribute(xml, "sqref", "");
        List<Function<String, ConditionalFormat>> rules = new ArrayList<>();
        while (findNextElement(xml, "conditionalFormatting")) {
            switch (xml.getLocalName()) {
                case "sqref" -> references = xml.getElementText();
                case "cfRule" -> parseConditionalRule(xml).ifPresent(rules::add);
                default -> {}
            }
        }
        if (!references.isBlank()) {
            for (Function<String, ConditionalFormat> rule : rules) {
                formats.add(rule.apply(references));
            }
        }
    }

    /** Returns the rule as a function of its references, unless it sets no number format or color that can hide a value. */
    private Optional<Function<String, ConditionalFormat>> parseConditionalRule(XMLStreamReader xml)
            throws XMLStreamException {
        String type = getAttribute(xml, "type", "");
        String operatorName = type.equals("cellIs") ? getAttribute(xml, "operator", "") : "";
        int styleIndex = Integer.parseInt(getAttribute(xml, "dxfId", "-1"));
        String format = "General";
        CellColors colors = CellColors.INHERITED;
        if (styles != null && styleIndex >= 0 && styleIndex < styles._getDXfsSize()) {
            CTDxf style = styles.getDxfAt(styleIndex);
            format = style.isSetNumFmt() ? style.getNumFmt().getFormatCode() : format;
            colors = CellColors.fromDifferentialFormat(style, styles);
        }
        List<String> formulas = new ArrayList<>();
        while (findNextElement(xml, "cfRule")) {
            switch (xml.getLocalName()) {
                case "formula", "f" -> formulas.add(xml.getElementText());
                case "numFmt" -> format = getAttribute(xml, "formatCode", "General");
                default -> {}
            }
        }
        var appearance = new ConditionalFormat.Appearance(format, colors);
        // An error is refused anyway, and a blank cell has no value to hide.
        return type.matches("containsErrors|containsBlanks")
                        || appearance.equals(ConditionalFormat.Appearance.UNCHANGED)
                ? Optional.empty()
                : Optional.of(references -> ConditionalFormat.parse(references, appearance, operatorName, formulas));
    }

    private @Nullable Cell parseCell(XMLStreamReader xml, int rowIndex, int columnIndex) throws XMLStreamException {
        String type = getAttribute(xml, "t", "n");
        int styleIndex = Integer.parseInt(getAttribute(xml, "s", "0"));
        formulaRanges.removeIf(range -> range.getLastRow() < rowIndex);
        boolean hasFormula = formulaRanges.stream().anyMatch(range -> range.isInRange(rowIndex, columnIndex));
        boolean hasValue = false;
        boolean isPhonetic = false;
        StringBuilder text = new StringBuilder();
        while (findNextElement(xml, "c")) {
            switch (xml.getLocalName()) {
                case "f" -> {
                    hasFormula = true;
                    String range = getAttribute(xml, "ref", "");
                    if (getAttribute(xml, "t", "").matches("array|dataTable") && !range.isEmpty()) {
                        formulaRanges.add(CellRangeAddress.valueOf(range));
                    }
                }
                // Phonetic runs follow all the runs of the text itself.
                case "rPh" -> isPhonetic = true;
                case "v", "t" -> {
                    hasValue = true;
                    text.append(isPhonetic ? "" : xml.getElementText());
                }
                default -> {}
            }
        }
        String value = text.toString();
        // Programs that cannot calculate store no result for a formula, or the number 0.
        boolean lacksResult = !hasValue || (type.equals("n") && (value.isEmpty() || Double.parseDouble(value) == 0));
        if (hasFormula && (lacksResult || hasOutdatedResults)) {
            return UNEVALUATED_FORMULA;
        }
        return value.isEmpty() ? null : createCell(type, value, styleIndex);
    }

    private boolean hasQuotePrefix(int styleIndex) {
        CellStyle style = styles == null ? null : styles.getStyleAt(styleIndex);
        return style != null && style.getQuotePrefixed();
    }

    private Cell createCell(String type, String value, int styleIndex) {
        ExcelNumberFormat format = formatByStyleIndex.computeIfAbsent(styleIndex, this::readNumberFormat);
        CellColors colors = colorsByStyleIndex.computeIfAbsent(styleIndex, this::readColors);
        boolean isQuoted = quotedByStyleIndex.computeIfAbsent(styleIndex, this::hasQuotePrefix);
        return switch (type) {
            case "s" ->
                new TextCell(
                        sharedStrings.getItemAt(Integer.parseInt(value.strip())).getString(),
                        format.getFormat(),
                        colors,
                        isQuoted);
            // This decodes escapes such as _x000D_.
            case "str", "inlineStr" ->
                new TextCell(new XSSFRichTextString(value).getString(), format.getFormat(), colors, isQuoted);
            case "b" -> new TextCell(value.equals("0") ? "FALSE" : "TRUE", format.getFormat(), colors, isQuoted);
            case "n" -> new NumberCell(Double.parseDouble(value), format, colors, hidesZeros);
            case "d" -> new InvalidCell(RuleWorkbook.describeDate(value));
            default -> new InvalidCell("has the error " + RuleField.quote(value));
        };
    }

    private CellColors readColors(int styleIndex) {
        XSSFCellStyle style = styles == null ? null : styles.getStyleAt(styleIndex);
        return styles == null || style == null ? CellColors.INHERITED : CellColors.fromStyle(style, styles);
    }

    private ExcelNumberFormat readNumberFormat(int styleIndex) {
        CellStyle style = styles == null ? null : styles.getStyleAt(styleIndex);
        if (style == null) {
            return new ExcelNumberFormat(0, "General");
        }
        // The built-in formats that POI lacks are East Asian dates and times.
        String format = style.getDataFormatString();
        boolean isUnknown = format == null || format.startsWith("reserved-");
        return new ExcelNumberFormat(style.getDataFormat(), isUnknown ? "yyyy-mm-dd" : format);
    }

    private static XMLStreamReader openXml(InputStream input) throws XMLStreamException {
        return XMLHelper.newXMLInputFactory().createXMLStreamReader(input);
    }

    /** Advances to the next start tag, or returns false at the end tag of {@code parentName}. */
    private static boolean findNextElement(XMLStreamReader xml, String parentName) throws XMLStreamException {
        while (xml.next() != START_ELEMENT) {
            if (xml.getEventType() == END_ELEMENT && xml.getLocalName().equals(parentName)) {
                return false;
            }
        }
        return true;
    }

    private static String getAttribute(XMLStreamReader xml, String name, String defaultValue) {
        return requireNonNullElse(xml.getAttributeValue(null, name), defaultValue);
    }
}
