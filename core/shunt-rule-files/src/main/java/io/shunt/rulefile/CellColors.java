package io.shunt.rulefile;

import static java.util.Objects.requireNonNullElse;

import java.util.stream.IntStream;
import org.apache.poi.xssf.model.StylesTable;
import org.apache.poi.xssf.usermodel.XSSFCellStyle;
import org.apache.poi.xssf.usermodel.XSSFColor;
import org.apache.poi.xssf.usermodel.extensions.XSSFCellFill;
import org.jspecify.annotations.Nullable;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTDxf;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.STPatternType;

/** The RGB colors that a style sets. One that is null is inherited, and by default the font is black and the fill white. */
record CellColors(@Nullable Integer font, @Nullable Integer fill) {
    private static final int BLACK = 0;
    private static final int WHITE = 0xFFFFFF;

    static final CellColors INHERITED = new CellColors(null, null);
    static final CellColors WHITE_FONT = new CellColors(WHITE, null);

    /** Covers the lightest gray of a spreadsheet's palette, F2F2F2, on white. */
    private static final int MAX_HIDING_CHANNEL_DIFFERENCE = 16;

    /** Stands for a gradient, a pattern or a color that the workbook does not define. It hides no font. */
    private static final int UNKNOWN_FILL = -1;

    /** The indexes from this one are the system's colors. */
    private static final int PALETTE_SIZE = 64;

    /** POI's own getters fail on a workbook without the optional lists of named styles, fonts or fills. */
    static CellColors fromStyle(XSSFCellStyle style, StylesTable styles) {
        int fontIndex = (int) style.getCoreXf().getFontId();
        int fillIndex = (int) style.getCoreXf().getFillId();
        Integer font = fontIndex < styles.getFonts().size()
                ? toRgb(styles.getFontAt(fontIndex).getXSSFColor(), styles)
                : null;
        XSSFCellFill fill = fillIndex < styles.getFills().size() ? styles.getFillAt(fillIndex) : new XSSFCellFill();
        STPatternType.Enum pattern = requireNonNullElse(fill.getPatternType(), STPatternType.NONE);
        if (!fill.getCTFill().isSetGradientFill() && pattern.equals(STPatternType.NONE)) {
            return new CellColors(font, null);
        }
        Integer solid = pattern.equals(STPatternType.SOLID) ? toRgb(fill.getFillForegroundColor(), styles) : null;
        return new CellColors(font, requireNonNullElse(solid, UNKNOWN_FILL));
    }

    /** The solid fill of a conditional format is its background color. */
    static CellColors fromDifferentialFormat(CTDxf format, StylesTable styles) {
        XSSFColor font = format.isSetFont() && format.getFont().sizeOfColorArray() > 0
                ? XSSFColor.from(format.getFont().getColorArray(0), styles.getIndexedColors())
                : null;
        XSSFColor fill = format.isSetFill() && format.getFill().isSetPatternFill()
                ? XSSFColor.from(format.getFill().getPatternFill().getBgColor(), styles.getIndexedColors())
                : null;
        return format.isSetFill() && format.getFill().isSetGradientFill()
                ? new CellColors(toRgb(font, styles), UNKNOWN_FILL)
                : new CellColors(toRgb(font, styles), toRgb(fill, styles));
    }

    private static @Nullable Integer toRgb(@Nullable XSSFColor color, StylesTable styles) {
        if (color == null || (color.isIndexed() && color.getIndex() >= PALETTE_SIZE)) {
            return null;
        }
        if (styles.getTheme() != null) {
            styles.getTheme().inheritFromThemeAsRequired(color);
        }
        byte[] channels = color.isIndexed() ? color.getRGB() : color.getRGBWithTint();
        return channels == null ? null : (channels[0] & 0xFF) << 16 | (channels[1] & 0xFF) << 8 | (channels[2] & 0xFF);
    }

    CellColors applyOverrides(CellColors overrides) {
        return new CellColors(
                overrides.font == null ? font : overrides.font, overrides.fill == null ? fill : overrides.fill);
    }

    boolean hidesValue() {
        int fontRgb = requireNonNullElse(font, BLACK);
        int fillRgb = requireNonNullElse(fill, WHITE);
        return fillRgb != UNKNOWN_FILL
                && IntStream.of(0, 8, 16)
                        .allMatch(shift -> Math.abs((fontRgb >> shift & 0xFF) - (fillRgb >> shift & 0xFF))
                                <= MAX_HIDING_CHANNEL_DIFFERENCE);
    }
}
