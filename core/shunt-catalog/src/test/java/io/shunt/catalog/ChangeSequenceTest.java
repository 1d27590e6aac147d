package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.BOB;
import static io.shunt.catalog.ProposalFixture.createApproval;
import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.editOptions;
import static io.shunt.protocol.codec.CatalogCodec.encodeChange;
import static io.shunt.protocol.codec.ProposalCodec.toProposalRequest;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.VersionInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks random changes of two analysts, direct, proposed and scheduled, against a model of what each author asserted. */
class ChangeSequenceTest {
    private static final int STEP_COUNT = 150;
    private static final List<String> SOURCES = List.of("", "eu", "us");

    /** The newest version when the request arrives, which a schedule may have published just before. */
    private static final long NEWEST = Long.MAX_VALUE;

    private enum Kind {
        EDIT,
        MERGE,
        FILE,
        REVERT,
        ROLLBACK
    }

    /**
     * @param asserted the rules that must be active once the change has succeeded
     * @param seenVersion the newest version whose rules the change may undo, or {@link #NEWEST}
     */
    private record Change(Kind kind, RuleChange request, List<Rule> asserted, long seenVersion) {
        /** Returns the ids that the author has named one by one. */
        Set<String> getNamedIds() {
            return kind == Kind.EDIT || kind == Kind.MERGE
                    ? Stream.concat(asserted.stream().map(Rule::id), request.delete().stream())
                            .collect(Collectors.toSet())
                    : Set.of();
        }
    }

    /** {@code writtenIds} are the rules that the version changed, or that its author named. */
    private record Version(RuleSet rules, String author, Set<String> writtenIds) {}

    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;
    private final TreeMap<Long, Version> versionByNumber = new TreeMap<>();
    private final Map<String, Change> changeByComment = new HashMap<>();
    private final List<Long> openIds = new ArrayList<>();
    private final Random random = new Random();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("shunt.changeSeedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySuccessfulChangeHasItsRulesAndDropsNoUnseenOne(long seed) {
        random.setSeed(seed);
        versionByNumber.put(1L, new Version(cluster.getRules(GetRules.newBuilder()), "admin", Set.of("ivory")));
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> fixture.call(createRequest(step), pickRandom(List.of(ALICE, BOB)));
                case 3, 4 -> proposeChange(createRequest(step));
                case 5, 6 -> approveProposal();
                default -> cluster.scheduler.runFor(Duration.ofSeconds(2));
            }
            checkNewVersions();
        }
        assertThat(versionByNumber).hasSizeGreaterThan(STEP_COUNT / 8);
    }

    private void proposeChange(CatalogRequest request) {
        Instant activateAt = random.nextBoolean() ? null : fixture.getTime().plusSeconds(random.nextInt(1, 6));
        CatalogResponse response =
                fixture.call(toProposalRequest(request, activateAt), pickRandom(List.of(ALICE, BOB)));
        if (!response.hasFailure()) {
            openIds.add(response.getProposal().getId());
        }
    }

    private void approveProposal() {
        if (openIds.isEmpty()) {
            return;
        }
        Proposal proposal = fixture.getProposal(openIds.remove(random.nextInt(openIds.size())));
        CatalogResponse response = fixture.call(
                createApproval(proposal.id(), ""), proposal.proposer().equals("bob") ? ALICE : BOB);
        checkNewVersions();
        Change change = requireNonNull(changeByComment.get(proposal.comment()));
        if (response.hasFailure() && change.kind() == Kind.EDIT && proposal.activateAt() == null) {
            assertThat(listWrittenIds(proposal.baseVersion(), Long.MAX_VALUE))
                    .as("the cause of %s", response.getFailure())
                    .containsAnyElementsOf(change.getNamedIds());
        }
    }

    private void checkNewVersions() {
        List<VersionInfo> infos = cluster.callSuccessfully(CatalogCodec.encodeHistoryRequest(0, 20))
                .getHistory()
                .getVersionsList();
        infos.reversed().stream()
                .filter(info -> info.getVersion() > versionByNumber.lastKey())
                .forEach(this::checkVersion);
    }

    private void checkVersion(VersionInfo info) {
        Change change = requireNonNull(changeByComment.get(info.getComment()));
        List<Rule> before = versionByNumber.lastEntry().getValue().rules().rules();
        RuleSet after = cluster.getRules(GetRules.newBuilder().setVersion(info.getVersion()));
        Set<String> droppedIds = collectIdsNotIn(before, after.rules());

        assertThat(after.rules()).as("%s", change).containsAll(change.asserted());
        long newestVersion =
                info.hasProposalId() ? fixture.getProposal(info.getProposalId()).baseVersion() : info.getVersion() - 1;
        assertThat(listWrittenIds(Math.min(change.seenVersion(), newestVersion), info.getVersion()))
                .as("%s", change)
                .noneMatch(droppedIds::contains);
        if (change.kind() != Kind.EDIT) {
            assertThat(after.rules()).isNotEmpty();
        } else if (!info.hasProposalId()) {
            change.asserted().stream()
                    .map(Rule::id)
                    .filter(droppedIds::contains)
                    .forEach(id -> assertThat(findLastWriter(id)).isEqualTo(info.getAuthor()));
        }

        Set<String> writtenIds = new HashSet<>(droppedIds);
        writtenIds.addAll(collectIdsNotIn(after.rules(), before));
        writtenIds.addAll(change.getNamedIds());
        versionByNumber.put(info.getVersion(), new Version(after, info.getAuthor(), writtenIds));
    }

    private List<String> listWrittenIds(long afterVersion, long beforeVersion) {
        return versionByNumber.subMap(afterVersion, false, beforeVersion, false).values().stream()
                .flatMap(version -> version.writtenIds().stream())
                .toList();
    }

    private String findLastWriter(String id) {
        return versionByNumber.descendingMap().values().stream()
                .filter(version -> version.writtenIds().contains(id))
                .findFirst()
                .orElseThrow()
                .author();
    }

    private CatalogRequest createRequest(int step) {
        Change change = createChange();
        changeByComment.put("step " + step, change);
        return editOptions(encodeChange(change.request()), options -> options.setComment("step " + step));
    }

    private Change createChange() {
        long past = Math.max(1, versionByNumber.lastKey() - random.nextInt(4));
        List<Rule> pastRules = getRules(past).rules();
        return switch (random.nextInt(9)) {
            case 0, 1 -> {
                List<Rule> upserts = List.of(createRandomRule(pickRandom(SOURCES), random.nextInt(4)));
                yield new Change(Kind.EDIT, RuleChange.of(upserts, List.of()), upserts, NEWEST);
            }
            case 2 -> {
                String id =
                        createRandomRule(pickRandom(SOURCES), random.nextInt(4)).id();
                yield new Change(Kind.EDIT, RuleChange.of(List.of(), List.of(id)), List.of(), NEWEST);
            }
            case 3 -> {
                Rule edited = createRandomRule("", random.nextInt(4));
                String deletedId = createRandomRule("", random.nextInt(8)).id();
                List<Rule> file = Stream.concat(
                                pastRules.stream()
                                        .filter(rule ->
                                                !List.of(edited.id(), deletedId).contains(rule.id())),
                                Stream.of(edited))
                        .toList();
                List<Rule> edits = pastRules.contains(edited) ? List.of() : List.of(edited);
                yield new Change(Kind.MERGE, RuleChange.mergeRules(getRules(past), file), edits, past);
            }
            case 4, 5, 6 -> {
                String source = pickRandom(SOURCES);
                List<Rule> file = Stream.of(0, 1, 2, 3)
                        .filter(_ -> random.nextInt(4) > 0)
                        .map(index -> createRandomRule(source, index))
                        .toList();
                String digest = source.isEmpty() || random.nextBoolean()
                        ? ""
                        : getRules(past).digest();
                var request = new RuleChange(
                        file, List.of(), new RuleChange.Replacement(source, digest), "", null, null, false);
                yield new Change(Kind.FILE, request, file, NEWEST);
            }
            case 7 -> {
                List<Rule> restored = past == 1
                        ? List.of()
                        : getRules(past - 1).rules().stream()
                                .filter(rule -> !pastRules.contains(rule))
                                .toList();
                yield new Change(Kind.REVERT, RuleChange.revertVersion(past), restored, past);
            }
            default -> new Change(Kind.ROLLBACK, RuleChange.rollBackToVersion(past), pastRules, NEWEST);
        };
    }

    private RuleSet getRules(long version) {
        return requireNonNull(versionByNumber.get(version)).rules();
    }

    /** Most rules have their usual keyword, so that changes often repeat one. */
    private Rule createRandomRule(String source, int index) {
        String id = source + "rule" + index;
        return createRule(id, random.nextInt(6) == 0 ? id + "variant" : id).withSource(source);
    }

    private <T> T pickRandom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static Set<String> collectIdsNotIn(List<Rule> rules, List<Rule> otherRules) {
        return rules.stream()
                .filter(rule -> !otherRules.contains(rule))
                .map(Rule::id)
                .collect(Collectors.toSet());
    }
}
