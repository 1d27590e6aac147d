package io.shunt.rules;

import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Removes trailing legal forms from party names. */
public final class LegalForms {
    /** Folded and without gaps. A test compares this list with docs/rules.md. */
    public static final Set<String> FORMS = Set.of("""
            ab ad ag aktiebolag aktiengesellschaft aktsionernoeobshchestvo andco andcompany anonimsirketi ao aps as
            asa asbl bhd bv bvba ca cia cie cjsc closedjointstockcompany co company corp corporation cv dd dmcc doo
            dooel ead eirl eood etcie eurl ev fzc fzco fze fzllc gesellschaftmitbeschrankterhaftung gmbh inc
            incorporated jointstockcompany jsc kft kg kgaa kk lda limitada limited limitedliabilitycompany
            limitedliabilitypartnership limitedpartnership limitedsirketi llc llp lp ltd ltda ltdsti mbh nv oao
            obshchestvosogranichennoiotvetstvennostyu obshchestvosogranichennoyotvetstvennostyu ohg ojsc ood ooo
            openjointstockcompany otkrytoeaktsionernoeobshchestvo oy oyj pao pjs pjsc plc pllc privatelimited pt pte
            pty publichnoeaktsionernoeobshchestvo publicjointstockcompany publiclimitedcompany pvt sa sabdecv sac
            sadecv sae sal saog sapidecv sarl sas sasu sau sca scs sderl sderldecv sdnbhd se senc sencs sia sl slu
            snc sociedadanonima sociedadlimitada societeanonyme spa sprl spzoo srl sro too tov uab ug wll ycia
            zakrytoeaktsionernoeobshchestvo zao zrt акционерноеобщество ао еоод закрытоеакционерноеобщество зао оао
            обществосограниченнойответственностью оод ооо открытоеакционерноеобщество пао
            публичноеакционерноеобщество тов 有限会社 有限公司 有限責任公司 有限责任公司 株式会社 株式會社 股份有限公司 주식회사
            """.split("\\s"));

    private static final int MAX_FORM_LENGTH =
            FORMS.stream().mapToInt(String::length).max().orElseThrow();

    private LegalForms() {}

    /**
     * Adds to {@code phrases} the name with and without its legal forms. It omits a variant that can only occur where a
     * shorter one does.
     */
    static void addVariants(NormalizedText name, List<String> phrases) {
        BitSet ends = new BitSet();
        ends.set(name.length());
        for (int end = name.length(); end > 0; end = ends.previousSetBit(end - 1)) {
            markFormStarts(name, end, ends);
        }
        String phrase = name.toString();
        for (int end = ends.nextSetBit(0); end > 0; end = ends.nextSetBit(end + 1)) {
            phrases.add(phrase.substring(0, end));
            if (end < name.length() && name.charAt(end) == NormalizedText.HARD_GAP) {
                return;
            }
        }
    }

    /** Sets in {@code gapIndexes} the gap before each legal form that ends at {@code end}. */
    private static void markFormStarts(NormalizedText name, int end, BitSet gapIndexes) {
        char[] suffix = new char[MAX_FORM_LENGTH];
        int suffixStart = suffix.length;
        for (int index = end - 1; index > 0; index--) {
            char character = name.charAt(index);
            if (NormalizedText.isGap(character)) {
                boolean isInsideAcronym = character == NormalizedText.SOFT_GAP && name.isBetweenInitials(index);
                if (!isInsideAcronym && FORMS.contains(new String(suffix, suffixStart, suffix.length - suffixStart))) {
                    gapIndexes.set(index);
                }
            } else if (suffixStart == 0) {
                return;
            } else {
                suffix[--suffixStart] = character;
            }
        }
    }
}
