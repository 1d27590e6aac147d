package io.shunt.protocol;

import java.util.List;

/**
 * The scorers of one digest that a request runs on its rows.
 *
 * @param scorerIndexes in the topology's scorer names, in the order of the scores
 */
public record ScoreStage(long scorerDigest, List<Integer> scorerIndexes) {}
