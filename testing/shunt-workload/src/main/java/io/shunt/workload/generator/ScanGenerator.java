package io.shunt.workload.generator;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.Conditions;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.checker.StandInScore;
import io.shunt.node.fault.PoisonRow;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.Workload.SecondScorer;
import io.shunt.workload.WorkloadClusters;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Generates the scans of a run. A scan is a pure function of its id, which encodes its stream and its microsecond, so a
 * history stores ids only. Any id from 0 is valid. Thread-safe.
 */
public final class ScanGenerator {
    /** The specified score of the stand-in scorer that every workload uses. */
    public static final Scorer SCORER = StandInScore.forName(Conditions.DEFAULT_SCORER);

    private static final int KEY_COUNT = 100_000;
    private static final String PARCEL_PREFIX = "LF";
    private static final int SCANNER_COUNTER_MODULUS = 10_000;

    private final Workload workload;
    private final Instant startTime;
    private final int streamCount;
    private final List<String> stations;
    private final StreamRates rates;
    private final Zipf keyRanks;
    private final Zipf ruleRanks;
    private final RuleGenerator rules;
    private final RuleChangePlan changePlan;
    private final PoisonScans poisonScans;
    private final Map<String, Scorer> scorers;

    /** {@code startTime} is the wall-clock time at which warm-up starts. */
    public ScanGenerator(Workload workload, Instant startTime) {
        this.workload = workload;
        this.startTime = startTime;
        streamCount = workload.scans().streamCount();
        stations =
                workload.cluster().getNodes(Role.INTAKE).stream().map(Node::id).toList();
        rates = new StreamRates(workload);
        keyRanks = createKeyRanks(workload);
        ruleRanks = new Zipf(workload.rules().count(), workload.scans().keyZipf());
        rules = new RuleGenerator(workload.seed());
        changePlan = new RuleChangePlan(workload);
        poisonScans = new PoisonScans(workload, this::getScanId);
        scorers = workload.cost().secondScorer() == null
                ? Map.of(Conditions.DEFAULT_SCORER, SCORER)
                : Map.of(Conditions.DEFAULT_SCORER, SCORER, SecondScorer.NAME, StandInScore.forName(SecondScorer.NAME));
    }

    /** Returns the specified scores of the workload's stand-ins, by name. */
    public Map<String, Scorer> getScorers() {
        return scorers;
    }

    public Set<String> getOnDemandScorers() {
        return Set.copyOf(WorkloadClusters.listOnDemandScorerNames(workload));
    }

    public Workload getWorkload() {
        return workload;
    }

    public StreamRates getRates() {
        return rates;
    }

    public RuleChangePlan getChangePlan() {
        return changePlan;
    }

    NavigableSet<Long> getPoisonScanIds() {
        return poisonScans.getScanIds();
    }

    public List<String> getStations() {
        return stations;
    }

    /** Converts a workload time to the wall-clock time that scans and sweep windows carry. */
    public Instant toInstant(long timeNanos) {
        return startTime.plusNanos(timeNanos + workload.warmupNanos());
    }

    /** Returns the id of the scan of {@code stream} in the microsecond of {@code timeNanos}. Ids rise with time. */
    public long getScanId(int stream, long timeNanos) {
        return (timeNanos + workload.warmupNanos()) / 1_000 * streamCount + stream;
    }

    /** Returns the id of the scan that is {@code offset} microseconds after {@code scanId} in the same stream. */
    public long advanceScanId(long scanId, int offset) {
        return scanId + (long) offset * streamCount;
    }

    public long getTimeNanos(long scanId) {
        return scanId / streamCount * 1_000 - workload.warmupNanos();
    }

    public int getStationIndex(long scanId) {
        return rates.getStationIndex((int) (scanId % streamCount));
    }

    public static String formatParcel(long scanId) {
        return PARCEL_PREFIX + scanId;
    }

    /** Returns the {@code id} field of a scan, which is its scanner's {@code counter} unless it is a poison row. */
    public String formatId(long scanId, int counter) {
        PoisonRow poison = poisonScans.findPoison(scanId);
        return poison == null ? Integer.toString(counter) : poison.toScanId();
    }

    public boolean isPoison(long scanId) {
        return poisonScans.findPoison(scanId) != null;
    }

    /** Returns the id of the scan that has this {@code parcel}, or -1 if there is none. */
    public long findScanId(String parcel) {
        try {
            long scanId = Long.parseLong(parcel, PARCEL_PREFIX.length(), parcel.length(), 10);
            return parcel.equals(formatParcel(scanId)) ? Math.max(scanId, -1) : -1;
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            return -1;
        }
    }

    /** Returns the factor on the stand-in cost of a scan, without creating it. */
    public double getCostFactor(long scanId) {
        Workload.Cost cost = workload.cost();
        if (cost.heavyRowShare() == 0) {
            return 1;
        }
        int stream = (int) (scanId % streamCount);
        RandomGenerator random = workload.createRandom("cost", cost.heavyByStream() ? stream : scanId);
        boolean isHeavy = cost.heavyByStream()
                ? rates.isHeavyStream(stream, workload.scans().getEpoch(getTimeNanos(scanId)))
                : random.nextDouble() < cost.heavyRowShare();
        return isHeavy ? cost.heavyRowFactor().draw(random) : 1;
    }

    /** Returns whether the verdict of a scan depends on the second scorer, without creating it. */
    public boolean needsSecondScorer(long scanId) {
        double share = getSecondScorerShare(getTimeNanos(scanId));
        return share > 0 && workload.createRandom("second scorer", scanId).nextDouble() < share;
    }

    private double getSecondScorerShare(long timeNanos) {
        SecondScorer scorer = workload.cost().secondScorer();
        return scorer == null ? 0 : scorer.getNeededShare(workload.scans().getEpoch(timeNanos));
    }

    public Scan createScan(long scanId) {
        RandomGenerator random = workload.createRandom("scan", scanId);
        long timeNanos = getTimeNanos(scanId);
        int epoch = workload.scans().getEpoch(timeNanos);
        int shipper = getKey(epoch, keyRanks.drawRank(random));
        int consignee = getKey(epoch, keyRanks.drawRank(random));
        int product = getKey(epoch, keyRanks.drawRank(random));
        String parcel = formatParcel(scanId);
        String hsCode = Vocabulary.getUnlistedHsCode(product);
        double costFactor = getCostFactor(scanId);
        String id = formatId(scanId, random.nextInt(SCANNER_COUNTER_MODULUS));
        Scan.Builder scan = Scan.builder(stations.get(getStationIndex(scanId)), id, toInstant(timeNanos), parcel)
                .scanner("tunnel-" + scanId % streamCount / stations.size())
                .shipper(Vocabulary.getShipperName(shipper) + " " + Vocabulary.getLegalForm(shipper))
                .consignee(
                        random.nextInt(50) == 0
                                ? null
                                : Vocabulary.getConsigneeName(consignee) + " " + Vocabulary.getLegalForm(consignee))
                .origin(Vocabulary.getUnlistedCountry(shipper))
                .destination(Vocabulary.getUnlistedCountry(consignee + 70))
                .hsCode(Spellings.formatHsCode(hsCode, product))
                .unNumber(product % 64 == 63 ? Vocabulary.getUnNumber(product, false) : null)
                .description(Vocabulary.getDescription(product))
                .weightG(1 + random.nextLong(Vocabulary.MAX_UNLISTED_WEIGHT_G))
                .valueCents(1 + random.nextLong(Vocabulary.MAX_UNLISTED_VALUE_CENTS))
                .costFactor(costFactor == 1 ? null : costFactor);

        double flaggedShare = changePlan.getFlaggedShare(timeNanos)
                + getSecondScorerShare(timeNanos) * RuleGenerator.SECOND_SCORER_HIT_RATE;
        if (random.nextDouble() * (1 - flaggedShare) < workload.rules().hitRate() - flaggedShare) {
            int ruleIndex = (int) ((ruleRanks.drawRank(random) + epoch * 7_919L)
                    % workload.rules().count());
            Conditions conditions = rules.createRule(ruleIndex, 0).conditions();
            satisfyConditions(scan, conditions, random);
            if (!conditions.exceptParty().isEmpty() && workload.rules().count() > 1 && random.nextInt(4) == 0) {
                // This scan is exempt, and matches rule 1 instead.
                scan.consignee(conditions.exceptParty().getFirst().toLowerCase(Locale.ROOT));
                satisfyConditions(scan, rules.createRule(1, 0).conditions(), random);
            }
            if (conditions.minScore() != null && SCORER.score(scan.build()) < conditions.minScore()) {
                // The score follows from the parcel, so this scan is a near miss and matches rule 0 instead.
                satisfyConditions(scan, rules.createRule(0, 0).conditions(), random);
            }
        }
        if (needsSecondScorer(scanId)) {
            scan.description(requireNonNullElse(scan.build().description(), "Contents") + ", "
                    + RuleGenerator.SECOND_SCORER_KEYWORD);
        }
        return scan.build();
    }

    /** Returns a filter on weight that passes {@code selectivity} of the scans. */
    static long getMaxWeightG(double selectivity) {
        return selectivity == 1 ? Integer.MAX_VALUE : Math.round(selectivity * Vocabulary.MAX_UNLISTED_WEIGHT_G);
    }

    static Zipf createKeyRanks(Workload workload) {
        return new Zipf(KEY_COUNT, workload.scans().keyZipf());
    }

    /** A reshuffle gives every rank a new key. */
    static int getKey(int epoch, int rank) {
        return epoch * KEY_COUNT + rank;
    }

    /** Sets the fields that {@code conditions} test, in another spelling than the rule's and on its bounds. */
    private static void satisfyConditions(Scan.Builder scan, Conditions conditions, RandomGenerator random) {
        if (!conditions.party().isEmpty()) {
            // The shipper stays, so that the share of each hot key is exact.
            scan.consignee(Spellings.drawPartyName(conditions.party().getFirst(), random));
        }
        if (!conditions.keyword().isEmpty()) {
            scan.description("Boxed " + conditions.keyword().getFirst().toUpperCase(Locale.ROOT) + ", assorted");
        }
        if (!conditions.hsPrefix().isEmpty()) {
            String code = (conditions.hsPrefix().getFirst() + "00000000").substring(0, 10);
            // A spreadsheet drops the leading zero.
            scan.hsCode(
                    code.startsWith("0") && random.nextInt(4) == 0
                            ? code.substring(1)
                            : Spellings.formatHsCode(code, random.nextInt(64)));
        }
        if (!conditions.origin().isEmpty()) {
            scan.origin(conditions.origin().getFirst());
        }
        if (!conditions.destination().isEmpty()) {
            scan.destination(conditions.destination().getFirst().toLowerCase(Locale.ROOT));
        }
        if (!conditions.unNumber().isEmpty()) {
            scan.unNumber((random.nextBoolean() ? "UN" : "un-")
                    + conditions.unNumber().getFirst().replace("UN", ""));
        }
        if (conditions.maxWeightG() != null) {
            scan.weightG(random.nextBoolean() ? conditions.minWeightG() : conditions.maxWeightG());
        }
        if (conditions.maxValueCents() != null) {
            boolean usesMinimum = conditions.minValueCents() != null && random.nextBoolean();
            scan.valueCents(usesMinimum ? conditions.minValueCents() : conditions.maxValueCents());
        }
        if (conditions.missing().contains("hs_code")) {
            scan.hsCode(random.nextBoolean() ? null : "N/A");
        }
        if (conditions.missing().contains("description")) {
            scan.description(null);
        }
    }
}
