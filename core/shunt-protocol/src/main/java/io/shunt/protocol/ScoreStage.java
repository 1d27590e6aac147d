package io.shunt.protocol;

/**
 * Consecutive scorers of one digest that run together on a row.
 *
 * @param firstScorerIndex in the topology's scorer names
 */
public record ScoreStage(long scorerDigest, int firstScorerIndex, int scorerCount) {}
