package io.shunt.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the leading and trailing legal forms of party names. */
public final class LegalForms {
    /** In lower case and without gaps. A test compares this list with docs/matching.md. */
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

    private static final TrieNode FORWARD_TRIE = new TrieNode();
    private static final TrieNode BACKWARD_TRIE = new TrieNode();

    static {
        for (String form : FORMS) {
            for (NormalizedText reading : NormalizedText.createReadings(form)) {
                FORWARD_TRIE.addForm(reading.toString());
                BACKWARD_TRIE.addForm(new StringBuilder(reading.toString()).reverse());
            }
        }
    }

    private static final class TrieNode {
        /** The character that leads to each child. */
        private String labels = "";

        private final List<TrieNode> children = new ArrayList<>(1);
        private boolean endsForm;

        @Nullable
        TrieNode findChild(char label) {
            int index = labels.indexOf(label);
            return index < 0 ? null : children.get(index);
        }

        TrieNode findOrAddChild(char label) {
            TrieNode child = findChild(label);
            if (child == null) {
                child = new TrieNode();
                labels = labels.concat(String.valueOf(label));
                children.add(child);
            }
            return child;
        }

        void addForm(CharSequence form) {
            TrieNode node = this;
            for (int index = 0; index < form.length(); index++) {
                if (!NormalizedText.isGap(form.charAt(index))) {
                    node = node.findOrAddChild(form.charAt(index));
                }
            }
            node.endsForm = true;
        }
    }

    private LegalForms() {}

    /** Returns the length of {@code name}, and each length that remains after removing trailing forms. */
    static BitSet findEnds(NormalizedText name) {
        var ends = new BitSet();
        ends.set(name.length());
        for (int end = name.length(); end > 0; end = ends.previousSetBit(end - 1)) {
            markForms(name, end - 1, -1, ends);
        }
        return ends;
    }

    /** Returns 0, and each index below {@code end} at which {@code name} starts after removing leading forms. */
    static BitSet findStarts(NormalizedText name, int end) {
        var starts = new BitSet();
        starts.set(0);
        for (int start = 0; start >= 0; start = starts.nextSetBit(start + 1)) {
            markForms(name, start, 1, starts);
        }
        if (starts.length() > 1) {
            // "A & B Trading" does not start with the form "AB", and "AB and Sons" is not "and Sons".
            starts.clear(Math.clamp(name.findConjunction(), 1, end), name.length());
        }
        return starts;
    }

    /** For each form that extends from {@code firstIndex} by {@code step}, sets the boundary of the rest of the name. */
    private static void markForms(NormalizedText name, int firstIndex, int step, BitSet boundaries) {
        TrieNode node = step > 0 ? FORWARD_TRIE : BACKWARD_TRIE;
        for (int index = firstIndex; node != null && index >= 0 && index < name.length(); index += step) {
            if (!NormalizedText.isGap(name.charAt(index))) {
                node = node.findChild(name.charAt(index));
            } else if (node.endsForm && !isInsideAcronym(name, index)) {
                boundaries.set(step > 0 ? index + 1 : index);
            }
        }
    }

    private static boolean isInsideAcronym(NormalizedText name, int gapIndex) {
        return name.charAt(gapIndex) == NormalizedText.SOFT_GAP
                && name.isBetweenInitials(gapIndex)
                && !name.isBesideIdeograph(gapIndex);
    }
}
