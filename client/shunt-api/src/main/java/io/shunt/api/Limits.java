package io.shunt.api;

import java.time.Duration;

/** The stated limits on input. A request whose size is past one of them is refused before any work starts; rows and matches are counted as a query runs. */
public final class Limits {
    public static final int MAX_SCANS_PER_REQUEST = 50_000;
    public static final int MAX_ROWS_PER_SWEEP = 2_000_000;

    /** The pairs of a row and a rule that it matches, in one screen or in one coordinator's part of a sweep. */
    public static final int MAX_MATCHES_PER_QUERY = 10_000_000;

    /** A row lists at most this many of the shadow rules that match it, and they count toward no other limit. */
    public static final int MAX_SHADOW_RULES_PER_ROW = 32;

    /** With match details: the distinct rules that about a thousand consecutive rows match. */
    public static final int MAX_DETAILED_RULE_COUNT = 20_000;

    /** With match details: the size of those rules with all spellings, and that of those rows' details. */
    public static final int MAX_DETAIL_BYTES = 16 << 20;

    public static final int MAX_RULE_COUNT = 500_000;
    public static final int MAX_SCAN_FIELD_LENGTH = 2_048;
    public static final int MAX_REQUEST_BYTES = 64 << 20;

    /** A sweep's encoded {@code where}, which every read of a page carries. */
    public static final int MAX_FILTER_BYTES = 256 << 10;

    /** A sweep's {@code where} with all spellings of its items, as an intake node holds it. */
    public static final int MAX_COMPILED_FILTER_BYTES = 8 << 20;

    public static final Duration MAX_DEADLINE = Duration.ofSeconds(60);

    /** For each token and server. A token may also send this many at once. */
    public static final int MAX_REQUESTS_PER_SECOND = 100_000;

    /** A catalog of at least this many rules is protected against mass deletion. */
    public static final int MIN_PROTECTED_RULE_COUNT = 100;

    public static final int MAX_UNCONFIRMED_DELETION_PERCENT = 10;

    private static final int MAX_UNCONFIRMED_OMISSION_COUNT = 100;
    private static final int MIN_MASS_OMISSION_COUNT = 10;

    /** The size of a scorer package, and that of its unpacked files together. */
    public static final int MAX_SCORER_PACKAGE_BYTES = 1 << 30;

    /** The files and directories in a scorer package. */
    public static final int MAX_SCORER_PACKAGE_FILE_COUNT = 10_000;

    /** The published versions of the scorers. Every worker keeps each of them loaded. */
    public static final int MAX_PUBLISHED_SCORER_VERSION_COUNT = 4;

    public static final int MAX_RUNNING_RECALL_JOBS = 8;

    /** A job that lists more rows, or more bytes of rows, fails. */
    public static final long MAX_RECALL_JOB_ROWS = 10_000_000;

    public static final long MAX_RECALL_JOB_BYTES = 1L << 30;

    private Limits() {}

    /** Returns whether deleting {@code deletedCount} of {@code ruleCount} rules needs confirmation. */
    public static boolean isMassDeletion(int deletedCount, int ruleCount) {
        return ruleCount >= MIN_PROTECTED_RULE_COUNT && exceedsDeletionShare(deletedCount, ruleCount);
    }

    /**
     * Returns whether a replacement of the catalog that omits {@code omittedCount} of its {@code ruleCount} rules needs
     * confirmation. This is stricter than {@link #isMassDeletion}, because an omission is easier to overlook.
     */
    public static boolean isMassOmission(int omittedCount, int ruleCount) {
        return omittedCount > MAX_UNCONFIRMED_OMISSION_COUNT
                || (omittedCount >= MIN_MASS_OMISSION_COUNT && exceedsDeletionShare(omittedCount, ruleCount));
    }

    private static boolean exceedsDeletionShare(int deletedCount, int ruleCount) {
        return deletedCount * 100L > (long) ruleCount * MAX_UNCONFIRMED_DELETION_PERCENT;
    }
}
