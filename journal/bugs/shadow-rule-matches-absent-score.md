# A shadow rule matched a row without its score

**Found by** an independent tester (a model). A shadow rule with the `min_score` -2147483648 on an `on_demand` scorer matched rows that lacked the score.

**Cause.** An absent score is passed as the lowest integer, which reaches that minimum.

**Fix.** From matching version 6, a shadow rule's minimum is at least one above it. Passing the absent scorers beside the scores would change every join and cache key for one value.

**Test.** `ShadowRulesTest.lowestMinScoreIsFalseInARowWithoutThatScore`.

**Cost.** Such a shadow rule misses a row whose real score is exactly -2147483648.
