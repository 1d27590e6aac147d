package io.shunt.checker;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Expands a party name into the variants that shunt-rules/README.md defines: without its legal forms, and inverted. */
final class PartyName {
    private static final Set<String> LEGAL_FORMS = Stream.of("""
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
            """.split("\\s"))
            .flatMap(form -> Text.parseField(form).stream())
            .map(Text::characters)
            .collect(Collectors.toUnmodifiableSet());

    private PartyName() {}

    static Stream<Text> expandVariants(Text name) {
        NavigableSet<Integer> ends = findEnds(name);
        NavigableSet<Integer> starts = findStarts(name, Math.min(ends.first(), findFirstConjunction(name)));
        int hardStart = starts.descendingSet().stream()
                .filter(name.hardGaps()::get)
                .findFirst()
                .orElse(0);
        int hardEnd = ends.stream().filter(name.hardGaps()::get).findFirst().orElse(name.getLength());
        Stream<Text> variants = ends.headSet(hardEnd, true).stream()
                .flatMap(end -> Stream.of(name.slice(starts.last(), end), name.slice(hardStart, end)));
        Text shortest = name.slice(starts.last(), ends.first());
        Stream<Text> inverted = shortest.commas().nextSetBit(1) < 0
                ? Stream.empty()
                : Stream.of(invertAtComma(shortest), invertAtComma(name));
        Stream<Text> whole = name.commas().isEmpty() ? Stream.of(name) : Stream.empty();
        return Stream.concat(variants, Stream.concat(inverted, whole)).distinct();
    }

    private static NavigableSet<Integer> findEnds(Text name) {
        NavigableSet<Integer> ends = new TreeSet<>(Set.of(name.getLength()));
        for (int cut : findCuts(name).reversed()) {
            if (ends.stream()
                    .anyMatch(end -> LEGAL_FORMS.contains(name.characters().substring(cut, end)))) {
                ends.add(cut);
            }
        }
        return ends;
    }

    private static NavigableSet<Integer> findStarts(Text name, int limit) {
        NavigableSet<Integer> starts = new TreeSet<>(Set.of(0));
        for (int cut : findCuts(name)) {
            if (cut < limit
                    && starts.stream()
                            .anyMatch(start ->
                                    LEGAL_FORMS.contains(name.characters().substring(start, cut)))) {
                starts.add(cut);
            }
        }
        return starts;
    }

    /** Returns the gaps at which a legal form can be split off, in order. */
    private static List<Integer> findCuts(Text name) {
        return name.boundaries().stream()
                .filter(offset -> offset > 0 && offset < name.getLength() && !isInsideAcronym(name, offset))
                .boxed()
                .toList();
    }

    private static boolean isInsideAcronym(Text name, int offset) {
        return name.isBetweenSingleCharacters(offset)
                && !name.spaces().get(offset)
                && !UCharacter.hasBinaryProperty(name.characters().codePointBefore(offset), UProperty.IDEOGRAPHIC)
                && !UCharacter.hasBinaryProperty(name.characters().codePointAt(offset), UProperty.IDEOGRAPHIC);
    }

    private static int findFirstConjunction(Text name) {
        return name.boundaries().stream()
                .filter(offset -> name.ampersands().get(offset)
                        || (name.characters().startsWith("and", offset)
                                && name.boundaries().nextSetBit(offset + 1) == offset + "and".length()))
                .findFirst()
                .orElse(name.getLength());
    }

    private static Text invertAtComma(Text name) {
        int comma = name.commas().nextSetBit(1);

        int nextComma = name.commas().nextSetBit(comma + 1);
        return name.slice(0, nextComma < 0 ? name.getLength() : nextComma).swapHalves(comma);
    }
}
