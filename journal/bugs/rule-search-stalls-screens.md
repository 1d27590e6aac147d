# A gateway's first rule search stalled screens (K131)

**Found by** an independent tester (a model).

**How it showed.** Screens on the same HTTP thread got their timeout over 150 ms late.

**Cause.** That thread compiled the search text, which loads the matcher's tables.

**Fix.** The search's own thread compiles it.

**Test.** The tester's script. The stall occurs once in a JVM and is a matter of time, so it has no test in the project.

**Cost.** An invalid text waits for a read permit before it gets 400.
