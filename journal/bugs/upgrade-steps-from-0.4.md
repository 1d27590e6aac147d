# The steps for an upgrade from 0.4.0 were wrong in two places

Found by an independent tester (a model), on data that 0.4.0 had written. Both faults were new in 0.6.0's changelog.

**Cause.** This release has no gate for 0.4.0, so its first start on that data raises the cluster version to 6. That is 0.5.0's finalization.

| Step | What happened |
| --- | --- |
| "Run the recall that it prints" | The first start published the rules under matcher 5, and `finalize-upgrade` printed that version. The recall omitted `Velmatek Intl`, which only 0.4.0 had cleared |
| "You can still roll back" | The first start wrote 0.5.0's formats, which 0.4.0 refuses. 0.6.0 still opened the data |

**Fix.** The changelog's steps for such a cluster say to copy the data first, and to recall since the version that was active before the stop.

The command could skip consecutive versions of upgrades instead. That fails as soon as a rule changes between the start and the finalization, and the catalog does not know which recalls have run.

**Test.** The tester's two scripts, whose controls follow the new steps. No test of the project builds 0.4.0.
