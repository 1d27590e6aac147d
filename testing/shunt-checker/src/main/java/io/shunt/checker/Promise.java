package io.shunt.checker;

/** The guarantees that a history can violate. */
public enum Promise {
    /** A result is computed against exactly one rule version and one version of the scorers, and reports both. */
    P1,
    /** An acknowledged rule change is never lost. */
    P2,
    /** A query that starts after an acknowledgement uses that version or a newer one. */
    P3,
    /** A query that starts after a result uses that version or a newer one, and a client delivers them in order. */
    P4,
    /** Each input row counts exactly once. */
    P5,
    /** A query gets a complete answer or an explicit error by its deadline, and failed rows only on request. */
    P6,
    /** Without a catalog majority, no query is answered and no change is acknowledged. */
    P7,
    /** A confirmed scan is in every later sweep that selects it. */
    P8,
    /** Every delivered verdict has a record, unless a machine or disk was lost and a gap covers it. */
    P9
}
