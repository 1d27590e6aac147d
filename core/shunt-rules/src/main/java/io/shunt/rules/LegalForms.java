package io.shunt.rules;

import com.ibm.icu.text.Normalizer2;
import java.util.BitSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the leading and trailing legal forms of party names. A test compares the lists with docs/matching-specification.md. */
public final class LegalForms {
    /** The common forms, which can lead or trail, in lower case and without gaps. */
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

    static final Set<String> FURTHER_FORMS = Set.of("""
            aksjeselskap aktieselskab aktsiaselts anpartsselskab beslotenvennootschap compania
            federalstateunitaryenterprise fgup gie godokaisha kabushikigaisha kabushikikaisha mchj
            naamlozevennootschap osakeyhtio osauhing osoo privatejointstockcompany prjsc sc scop scp scsp selarl
            sociedadderesponsabilidadlimitada sociedadeanonima sociedadporaccionessimplificada
            societaaresponsabilitalimitata societaperazioni societearesponsabilitelimitee societeparactionssimplifiee
            vof vzw ycompania yugenkaisha ад акціонернетовариство гуп доо дооел еад жшс зат
            индивидуальныйпредприниматель ип муп мчж нао непубличноеакционерноеобщество одо осоо пат прат
            приватнеакціонернетовариство публічнеакціонернетовариство руп тзов товариствозобмеженоювідповідальністю
            товариществосограниченнойответственностью тоо уп фгуп федеральноегосударственноеунитарноепредприятие фоп
            ххк чп чуп բբը սպը փբը შპს 合同会社 合名会社 合資会社 特例有限会社 相互会社
            """.split("\\s"));

    static final Set<String> LEADING_FORMS = Set.of("""
            congty congtycophan congtycp congtytnhh congtytnhhmotthanhvien congtytnhhmtv congtytrachnhiemhuuhan ctcp
            cty ctytnhh etablissements ets fhu firma perseroanterbatas pphu societateacomerciala ste stichting ано
            ат пп شركة شرکت مؤسسة บจก บมจ บริษัท หจก ห้างหุ้นส่วนจำกัด 一般社団法人 一般財団法人 公益社団法人 公益財団法人 医療法人 学校法人 宗教法人
            特定非営利活動法人 独立行政法人 社会福祉法人 社団法人 財団法人
            """.split("\\s"));

    /** At the start of a name, most of these are its initials: "PC World" is not "World". */
    static final Set<String> TRAILING_FORMS = Set.of("""
            ac akciovaspolecnost ans berhad bsc bscc bt cc cic cio clg commv cvba dac decapitalvariable decv derl eg
            ehf eireli ek enr epp est eu freezonecompany freezoneestablishment fz fzcllc fzellc gbr gesellschaftmbh
            gesmbh ggmbh gk haftungsbeschrankt hb hf jdoo kb kkt kommanditgesellschaft ks ksc kscc kscp lc lllp mmc
            npc nyrt og opc ou pcl persero private proprietarylimited psc publiccoltd publiccompanylimited qpsc qsc rt
            saa sab sagl saoc sapi scarl scl scoop scrl sdn sendirianberhad shpk ska sll slne slp sofom spc spj spk
            spolkaakcyjna spolkajawna spolkakomandytowa spolkazograniczonaodpowiedzialnoscia spolkazoo spolsro sprderl
            srls sti tbk teoranta ulc yk αβεε αε επε ικε οε בעמ المحدودة ذمم سهامیخاص سهامیعام شذمم شمح شمع شمل شمم
            จำกัด มหาชน 公司 有限合伙 股份公司
            """.split("\\s"));

    /** These are forms only in parentheses, because they also start or end ordinary words. */
    static final Set<String> ABBREVIATIONS = Set.of("""
            カ ド ユ ｶ ﾄﾞ ﾕ 一社 一財 公社 公財 医 合 同 名 学 宗 有 株 特非 独 相 社 福 股 財 資 명 사 유 유한 자 재 주 합 합명 합자
            """.split("\\s"));

    /** No letter of an abbreviation precedes this character. */
    private static final char FIRST_HANGUL_JAMO = '\u1100';

    private static final Pattern ABBREVIATION =
            Pattern.compile("(?:^|[(（])\\h*(?:%s|%s)\\h*(?:[)）]|\\z)|^\\h*[Oo](?:[Üü]|[Uu]\\u0308)(?!\\p{L})"
                    .formatted(
                            String.join("|", ABBREVIATIONS),
                            Normalizer2.getNFDInstance().normalize(String.join("|", ABBREVIATIONS))));

    static final LegalForms COMMON = new LegalForms(FORMS.stream(), FORMS.stream());
    static final LegalForms ALL = new LegalForms(
            Stream.of(FORMS, FURTHER_FORMS, HangulForms.FORMS, LEADING_FORMS).flatMap(Set::stream),
            Stream.of(FORMS, FURTHER_FORMS, HangulForms.FORMS, TRAILING_FORMS).flatMap(Set::stream));

    /** Also has each form with {@code co} for {@code company} and {@code ltd} for {@code limited}, as in "Joint Stock Co.". */
    static final LegalForms WITH_SHORT_WORDS = new LegalForms(
            addShortWords(Stream.of(FORMS, FURTHER_FORMS, HangulForms.FORMS, LEADING_FORMS)),
            addShortWords(Stream.of(FORMS, FURTHER_FORMS, HangulForms.FORMS, TRAILING_FORMS)));

    /** Finds the starts of a label that may put an article or a title before a name. */
    static final LegalForms WITH_SALUTATIONS = createWithSalutations(Set.of());

    /** Replaces {@link #WITH_SALUTATIONS} from matching version 6. */
    static final LegalForms WITH_FURTHER_TITLES = createWithSalutations(Addressing.FURTHER_TITLES);

    private final AffixTrie forwardTrie;
    private final AffixTrie backwardTrie;

    private LegalForms(Stream<String> leadingForms, Stream<String> trailingForms) {
        forwardTrie = new AffixTrie(leadingForms, AffixTrie.FORWARD);
        backwardTrie = new AffixTrie(trailingForms, AffixTrie.BACKWARD);
    }

    private static LegalForms createWithSalutations(Set<String> furtherTitles) {
        return new LegalForms(
                Stream.of(
                                FORMS,
                                FURTHER_FORMS,
                                HangulForms.FORMS,
                                LEADING_FORMS,
                                NameAffixes.TITLES,
                                NameAffixes.SALUTATIONS,
                                furtherTitles)
                        .flatMap(Set::stream),
                Stream.empty());
    }

    private static Stream<String> addShortWords(Stream<Set<String>> lists) {
        return lists.flatMap(Set::stream)
                .flatMap(form -> Stream.of(form, form.replace("company", "co")))
                .flatMap(form -> Stream.of(form, form.replace("limited", "ltd")))
                .distinct();
    }

    /** Returns the length of {@code name}, and each length that remains after removing trailing forms. */
    BitSet findEnds(NormalizedText name) {
        var ends = new BitSet();
        ends.set(name.length());
        for (int end = name.length(); end > 0; end = ends.previousSetBit(end - 1)) {
            for (int gap = 0; (gap = backwardTrie.skipEntry(name, end - 1, gap + 1)) < end; ) {
                ends.set(gap);
            }
        }
        return ends;
    }

    /** Returns 0, and each index below {@code end} at which {@code name} starts after removing leading forms. */
    BitSet findStarts(NormalizedText name, int end) {
        var starts = new BitSet();
        starts.set(0);
        for (int start = 0; start >= 0; start = starts.nextSetBit(start + 1)) {
            for (int gap = name.length(); (gap = forwardTrie.skipEntry(name, start, gap - 1)) >= start; ) {
                starts.set(gap + 1);
            }
        }
        if (starts.length() > 1) {
            // "A & B Trading" does not start with the form "AB", and "AB and Sons" is not "and Sons".
            starts.clear(Math.clamp(name.findConjunction(), 1, end), name.length());
        }
        return starts;
    }

    /** Returns false only if {@link #findStarts} finds no form in a name whose first token has the key {@code tokenKey}. */
    boolean mayStartWith(int tokenKey) {
        return forwardTrie.mayHavePrefix(tokenKey);
    }

    /** Returns the phrase that remains of {@code name} without its leading and trailing forms. */
    String getCore(NormalizedText name) {
        int end = findEnds(name).nextSetBit(0);
        return name.getPhrase(findStarts(name, end).length() - 1, end);
    }

    /** Returns whether {@code text} has nothing but legal forms, like {@code Co. KG}. */
    public static boolean hasOnlyForms(String text) {
        NormalizedText name = NormalizedText.createReadings(text)[0];
        return ALL.findEnds(name).stream().anyMatch(end -> ALL.isForm(name.getPhrase(0, end)));
    }

    boolean isForm(String phrase) {
        return forwardTrie.hasEntry(phrase) || backwardTrie.hasEntry(phrase);
    }

    /** Returns {@code item} with a hyphen instead of each abbreviation such as {@code (株)}, and of a leading {@code OÜ}. */
    static String removeAbbreviations(String item) {
        for (int index = 0; index < item.length(); index++) {
            if (item.charAt(index) >= FIRST_HANGUL_JAMO || "Üü\u0308".indexOf(item.charAt(index)) >= 0) {
                return ABBREVIATION.matcher(item).replaceAll("-");
            }
        }
        return item;
    }
}
