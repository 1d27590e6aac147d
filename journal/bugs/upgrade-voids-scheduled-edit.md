# An edit that was scheduled before the finalization got a false conflict

**Found by** an independent tester (a model), in the fixes for 0.6.0. A program repeated one of its unchanged upserts, and its new ban never applied.

**Cause.** A proposal without an intent counted every upsert as a change.

**Fix.** `ChangeIntents.deriveIntent` finds its unchanged upserts by comparing them with the newest version. Its version records them too.

**Tests.** `AssertedRulesTest.schedulesFromBeforeTheFinalization…`.

**Cost.** One look-up for each upsert of such a proposal, at each check.
