# Scorer rollout without restarts

**Problem.** A new version of a scorer needed its jars on every machine and a restart of every worker. A worker with an empty disk could not get the active version unless its
cluster file had it. A rollback worked only until the next restart, no version could be tried before its activation, and none could be unloaded.

## Options

They were compared by their failure cases. Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the bytes live | In the catalog: a model of 1 GiB in the Raft log would stall rule changes and fill each snapshot and backup. On a shared file system: a new dependency | On the workers, which all need them anyway. The topology lists only digests and names |
| Who sends them | The command line to every worker: it reaches only coordinators, and a worker that is down needs another path in any case | One upload to one worker, and every other worker pulls. The same pull serves a new, a returning and an emptied worker |
| From whom a worker pulls | A tree from the receiver: the topology would have to name it, and each failure would need a repair | From random workers until one has it. A worker serves four reads at once, so the holders multiply |
| Who computes the digest | The client: an HTTP caller cannot, and the command line has more classes than a node, which the digest would cover | The receiving worker. SHA-256 protects the transfer, and each worker computes the scorer digest again from its files |
| What a worker sends | The uploaded file: a version from a cluster file has none, and it would double the disk space for good | A zip that it writes on demand from its archive. Equal files give equal bytes, so a copy continues from another source |
| When code first runs | At the upload, which would report a broken constructor sooner | After the catalog's commit, so that the audit trail has every version that ever ran |
| Which versions are loaded | On first use: a rollback would start with seconds of timeouts | All kept ones, at most six |

**A sweep under an inactive digest** is an ordinary sweep with another `Snapshot`, and the reuse cache is keyed by digest already. Three kinds of state were keyed by a scorer's index alone, and a bad candidate would have harmed
screens through them: pauses of a worker, suspected rows, and the cost estimates that size batches. The first two now include the digest. The sweep learns its costs by itself.
Its verdicts are not recorded, as a preview's are not, because a consumer of the feed would act on them.

**Names stay positional.** Rule indexes and old versions refer to a scorer by its index, so only trailing names can be removed.

## What failed

- A status is reused for 500 ms, so `GET /v1/scorers` showed the previous active version just after an activation. A change of the kept versions now discards it.
- `activate` without a digest chose the only inactive digest in the workers' cluster files. After a publication, that is the old version. It now prefers a published one that has never been active, and ignores the files while the active one is published.

## Measurements

One run of the procedure on real processes, on four cores of a shared machine: four intake nodes and two rule workers, with 200 HTTP screens of two scans a second and a deadline of 150 ms.
None of 15,777 screens failed, and each had the score of the digest that it reported.

| Step | Duration | Screens' p99 |
| --- | --- | --- |
| Before | | 8 ms |
| Publish a class with a model of 100 MB | 28 s | 30 ms |
| Sweep 4,090 rows under it | 2 s | 42 ms |
| Activate it, and the next 5 s | | 43 ms |
| Publish a version that halts on every row | 8 s | 42 ms |
| Sweep under that, until its deadline | 9 s | 97 ms |
| Roll back, and remove | | 9 ms |

Where the 28 s went was not measured. One chunk of 256 KiB is in flight at a time, so a round trip of 50 ms would limit an upload to 5 MB/s. No rollout was run on more than six workers.

**Test.** `ScorerChangesTest`, `ScorerPackagesTest`, `ScorerDistributionTest`, `InactiveScorerSweepTest` and `ScorerRolloutIT`.
