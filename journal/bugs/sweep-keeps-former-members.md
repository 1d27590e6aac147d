# A long sweep kept reading from former members

**Found by** an independent tester (a model).

**How it showed.** Three members of a group were decommissioned during a sweep, which then failed at its deadline.

**Cause.** A part built its replica sets once, from the topology of its start.

**Fix.** Each tick compares an unfinished group with the coordinator's topology. A recall or a job's step repeats its unread slices on the new members. A sweep lists the group again, but only once its old replicas cannot finish. Answers from two configurations never count toward one quorum: a list that began before a member had copied may lack rows.

**Test.** `LongSweepTest.followsTheMembersOfItsGroups`.
Seed 290003115, in which a coordinator kept work after the last query, passes with this fix and fails without it. Its cause was not traced, so the fix may only have changed the run.

**Cost.** A sweep lists that group again. Its rows keep their scores and verdicts.

**The seed, traced later.** It failed again on an intermediate build. It runs the `static` baseline, which never probes or repeats a silent read. One copy of a recall job's step waited for such a read,
and was still running after its root had answered from another copy, presumably because the cancellation was lost. Such a part ends at its deadline of 60 s. That is unrelated to this bug.

`static` now probes a task that is quiet after 1 s, as `hedge` does, and repeats it if its node does not list it. Shorter queries are unchanged, and the baseline's benchmarks were not repeated.
`SweepTest.staticBaselineRepeatsAReadThatTheNetworkHasLost` shows it. A part whose cancellation is lost still runs until it has finished, and is freed at its deadline.
