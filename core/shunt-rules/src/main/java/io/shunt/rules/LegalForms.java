package io.shunt.rules;

import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Removes trailing legal forms from party names. */
public final class LegalForms {
    /** Folded and without gaps. A test compares this list with docs/rules.md. */
    public static final Set<String> FORMS = Set.of("""
            ab ag ao aps as asa bhd bv bvba ca cia cjsc closedjointstockcompany co company corp corporation cv dd
            dmcc doo dooel eirl eood fzc fzco fze fzllc gmbh inc incorporated jointstockcompany jsc kft kg kgaa kk
            lda limitada limited limitedliabilitycompany limitedpartnership llc llp lp ltd ltda mbh nv oao ohg ojsc
            ood ooo openjointstockcompany oy oyj pao pjsc plc privatelimited pte pty publicjointstockcompany
            publiclimitedcompany pvt sa sac sadecv sae sal saog sarl sas sasu sau sca sderl sderldecv sdnbhd se sencs
            sia sl slu snc spa sprl spzoo srl sro tov uab ug wll zao zrt ао зао оао ооо пао тов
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
