package io.shunt.checker;

import com.ibm.icu.text.Normalizer2;
import java.util.List;

/** The word lists of docs/matching-specification.md, as written there. */
final class WordLists {
    static final List<String> COMMON_FORMS = splitWords("""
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
            """);
    static final List<String> FURTHER_FORMS = splitWords("""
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
            """);
    static final List<String> KOREAN_FORMS = splitWords("""
            사단법인 유한공사 유한책임회사 유한회사 재단법인 주식회사 합명회사 합자회사 협동조합
            """);
    static final List<String> LEADING_FORMS = splitWords("""
            congty congtycophan congtycp congtytnhh congtytnhhmotthanhvien congtytnhhmtv congtytrachnhiemhuuhan ctcp
            cty ctytnhh etablissements ets fhu firma perseroanterbatas pphu societateacomerciala ste stichting ано
            ат пп شركة شرکت مؤسسة บจก บมจ บริษัท หจก ห้างหุ้นส่วนจำกัด 一般社団法人 一般財団法人 公益社団法人 公益財団法人 医療法人 学校法人 宗教法人
            特定非営利活動法人 独立行政法人 社会福祉法人 社団法人 財団法人
            """);
    static final List<String> TRAILING_FORMS = splitWords("""
            ac akciovaspolecnost ans berhad bsc bscc bt cc cic cio clg commv cvba dac decapitalvariable decv derl eg
            ehf eireli ek enr epp est eu freezonecompany freezoneestablishment fz fzcllc fzellc gbr gesellschaftmbh
            gesmbh ggmbh gk haftungsbeschrankt hb hf jdoo kb kkt kommanditgesellschaft ks ksc kscc kscp lc lllp mmc
            npc nyrt og opc ou pcl persero private proprietarylimited psc publiccoltd publiccompanylimited qpsc qsc rt
            saa sab sagl saoc sapi scarl scl scoop scrl sdn sendirianberhad shpk ska sll slne slp sofom spc spj spk
            spolkaakcyjna spolkajawna spolkakomandytowa spolkazograniczonaodpowiedzialnoscia spolkazoo spolsro sprderl
            srls sti tbk teoranta ulc yk αβεε αε επε ικε οε בעמ المحدودة ذمم سهامیخاص سهامیعام شذمم شمح شمع شمل شمم
            จำกัด มหาชน 公司 有限合伙 股份公司
            """);
    static final List<String> ABBREVIATIONS = splitWords("""
            カ ド ユ ｶ ﾄﾞ ﾕ 一社 一財 公社 公財 医 合 同 名 学 宗 有 株 特非 独 相 社 福 股 財 資 명 사 유 유한 자 재 주 합 합명 합자
            """);
    static final List<String> TITLES = splitWords("""
            dr dra frau herr ing lic miss mlle mme mr mrs ms prof sir sr sra
            """);
    static final List<String> FURTHER_TITLES = splitWords("""
            capt dame dipl doctor dott engr haji hajji hon lady lord madam madame messrs mister monsieur mullah mx
            professor rev senor senora shaikh sheikh shri signor smt the to
            """);

    static final List<String> POSITIONS = splitWords("""
            cbe ceo cfo chairman chairwoman cpa director generaldirector generalmanager kbe llb llm manager
            managingdirector mba mbe mp obe owner president proprietor qc secretary
            """);

    static final List<String> LEGAL_WORD_GROUPS =
            splitWords("company,co corporation,corp incorporated,inc limited,ltd");

    static final List<String> SHORT_WORDS = splitWords("""
            assn bros co corp ctr dept dev eng engg ent equip exp gen grp hldg hldgs imp inc ind indl inds inst int
            intl lab labs ltd mfg mgmt natl org svcs sys tech trdg univ
            """);

    static final List<String> SALUTATIONS = splitWords("al attn das der die el il la le les messrs the to");
    static final List<String> SUFFIXES = splitWords("""
            2nd 3rd 4th esq filho fils hijo ii iii iv jnr jr jun junior md neto phd sen senior snr sobrinho sr v vi
            """);
    static final List<String> ORGANIZATION_WORDS = splitWords("""
            agency air airlines airways and army association banco bank brigade brigades bureau center centre committee
            construction council development electronics energy engineering enterprise enterprises exchange export factory
            for force forces foundation front fund gas general global group grupo holding holdings import industrial
            industries industry institute insurance international investment investments lines logistics machinery marine
            maritime metals ministry movement national of oil organisation organization party petrochemical petroleum plant
            research service services shipping society solutions steel systems technologies technology the trade trading
            transport travel trust union university
            """);
    static final List<String> PARTICLES = splitWords(
            "abd abu al ben bin bint da das de del della den der di do dos du el ibn la las le los van von y");
    static final List<String> WORD_GROUPS = splitWords("""
            association,assn brothers,bros center,centre,ctr defence,defense department,dept development,dev
            engineering,engg,eng enterprise,enterprises,ent equipment,equip export,exp general,gen group,grp
            holding,holdings,hldg,hldgs import,imp industrial,indl,ind industry,industries,inds,ind institute,inst
            international,int,intl laboratory,laboratories,labs,lab management,mgmt manufacturing,mfg national,natl
            organisation,organization,org service,services,svcs system,systems,sys technology,technologies,tech
            trading,trdg university,univ
            """);

    private WordLists() {}

    /** Returns a regular expression that matches each of {@code words}, as listed or in NFD. */
    static String toRegex(List<String> words) {
        String alternatives = String.join("|", words);
        return "(?:" + alternatives + "|" + Normalizer2.getNFDInstance().normalize(alternatives) + ")";
    }

    private static List<String> splitWords(String words) {
        return List.of(words.split("\\s"));
    }
}
