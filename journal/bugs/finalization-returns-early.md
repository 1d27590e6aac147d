# The finalization returned before its matcher was active, or without finalizing (K88, K140)

**Found by** an independent tester (a model).

**How it showed.** `shunt cluster finalize-upgrade && shunt recall` printed "0 changed". With one old node, the command exited with 0 and changed nothing.

**Cause.** The response waited only for the epoch, and the leader republishes the rules afterwards. The client threw only for an unreachable member.

**Fix.** The leader holds the response of a finalization or a restore while `MatcherUpgrade.isPending`. The client always sends the request, so a repeat waits too. It throws whenever only some members support a higher version. The command prints the recall to run.

**Test.** `FinalizeUpgradeTest.isAnsweredOnlyOnceQueriesUseTheNewMatcher` and `FinalizeUpgradeRouteTest.refusesWhileAMemberHasTheOlderRelease`. The latter replaces a test that required the 200.

A repeat then reached the catalog too, where a recent change of any member made it a conflict. `HttpContractIT` showed that once. The members are now checked only if the version rises (`FinalizeUpgradeTest.repeatSucceedsAfterAChangeOfMembers`).
