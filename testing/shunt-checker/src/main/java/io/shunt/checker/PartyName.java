package io.shunt.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Expands a party name into its variants with and without trailing legal forms, as docs/rules.md lists them. */
final class PartyName {
    private static final Set<String> LEGAL_FORMS = Set.of("""
            ab ag ao aps as asa bhd bv bvba ca cia cjsc closedjointstockcompany co company corp corporation cv dd dmcc
            doo dooel eirl eood fzc fzco fze fzllc gmbh inc incorporated jointstockcompany jsc kft kg kgaa kk lda
            limitada limited limitedliabilitycompany limitedpartnership llc llp lp ltd ltda mbh nv oao ohg ojsc ood ooo
            openjointstockcompany oy oyj pao pjsc plc privatelimited pte pty publicjointstockcompany
            publiclimitedcompany pvt sa sac sadecv sae sal saog sarl sas sasu sau sca sderl sderldecv sdnbhd se sencs
            sia sl slu snc spa sprl spzoo srl sro tov uab ug wll zao zrt ао зао оао ооо пао тов
            """.split("\\s"));

    private PartyName() {}

    static List<Text> expandVariants(String item) {
        Text name = Text.parse(item);
        List<Text> variants = new ArrayList<>(List.of(name));
        BitSet boundaries = name.boundaries();
        int start = boundaries.previousSetBit(name.characters().length() - 1);
        for (; start > 0; start = boundaries.previousSetBit(start - 1)) {
            boolean isInsideAcronym =
                    name.isBetweenSingleCharacters(start) && !name.spaces().get(start);
            if (!isInsideAcronym && hasLegalFormAt(variants, start)) {
                variants.add(name.truncate(start));
            }
        }
        return variants;
    }

    private static boolean hasLegalFormAt(List<Text> variants, int start) {
        return variants.stream()
                .anyMatch(variant -> LEGAL_FORMS.contains(variant.characters().substring(start)));
    }
}
