package io.shunt.catalog.history;

/**
 * The sender of a rule change.
 *
 * @param name that of its token
 * @param isProposer whether an approver sees the diff before it applies
 */
record ChangeAuthor(String name, boolean isProposer) {}
