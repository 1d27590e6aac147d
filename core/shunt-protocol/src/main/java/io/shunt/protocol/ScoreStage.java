package io.shunt.protocol;

/**
 * Consecutive scorers of one digest that run together on a row.
 *
 * @param firstScorerIndex in the topology's scorer names
 */
public record ScoreStage(long scorerDigest, int firstScorerIndex, int scorerCount) {
    /** Returns the stage that runs every active scorer. */
    public static ScoreStage ofAllScorers(Topology topology) {
        return new ScoreStage(
                topology.getState().getScorerDigest(), 0, topology.getState().getScorerNamesCount());
    }
}
