package io.shunt.checker;

import io.shunt.api.HsNomenclature;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Lists the codes that "Short HS codes" in docs/matching-specification.md defines. */
final class NaiveShortHsCodes {
    private static final Pattern DOTTED_RUN = Pattern.compile("[0-9]+(?:\\.[0-9]+)*");
    private static final Pattern GROUP = Pattern.compile("[0-9]+");

    private NaiveShortHsCodes() {}

    static List<String> parseField(String field) {
        String text = NaiveCodes.classifyCharacters(field);
        List<String> codes = new ArrayList<>();
        if (text.matches("[0-9]+,[0-9]+")) {
            addNumber(text.replace(',', '.'), codes);
        }
        DOTTED_RUN
                .matcher(text)
                .results()
                .filter(run -> !text.substring(run.end()).matches("[- ][0-9]{2}(?:[^0-9].*)?"))
                .forEach(run -> addNumber(run.group(), codes));
        GROUP.matcher(text)
                .results()
                .filter(group -> text.substring(0, group.start()).matches(".*[0-9][- ]"))
                .map(MatchResult::group)
                .filter(group -> group.matches("[0-9]{3}[1-9]") && HsNomenclature.isHeading(Integer.parseInt(group)))
                .forEach(codes::add);
        return codes;
    }

    private static void addNumber(String number, List<String> codes) {
        String digits = "0".repeat((number + ".").indexOf('.') % 2) + NaiveCodes.keepDigits(number);
        String code = (digits + "0000000000").substring(0, 10);
        if (number.matches("[0-9]{3,4}(?:\\.0|\\.[0-9]{0,5}[1-9])?")
                && HsNomenclature.isSubheading(Integer.parseInt(code.substring(0, 6)))) {
            codes.add(code);
        } else if (number.matches("[0-9]{1,2}\\.[0-9]")
                && HsNomenclature.isHeading(Integer.parseInt(code.substring(0, 4)))) {
            codes.add(code.substring(0, 4));
        }
    }
}
