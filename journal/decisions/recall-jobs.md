# Recall jobs

**Problem.** A recall had to fit into 60 s, and ended with its coordinator. Three days of one group are 100 million scans, and a broad rule has millions of candidates to score.

## Where the state is

These were compared by their failure cases, and not measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The job | Its own state in the catalog, which would need snapshots, backups, witnesses and a linearizable read. Rows in a replica group, which has no compare-and-set for a cancellation or a claim | The topology, which has all that. It costs an epoch for the start, the end and each checkpoint, so those are 1 to 10 s apart |
| Its rows | The catalog, whose history has a size limit. The feed's records alone, which lack cleared rows and `previous_verdict` | Pages in a replica group, as decision rows that the parcel index finds. Repair and expiry needed no change |
| Two runners | A lease, which would depend on clocks | No exclusion. A checkpoint names its own pages, so any one is valid |
| A change that asks for a job when 8 are running | Refusing it would let a limit on jobs hold back a ban. In a queue, the oldest scans would expire first | The change is published, and its job fails at once |

## The size of a step

| Design | Outcome |
| --- | --- |
| A time window that the runner halves after a timeout | Not built. Each jump from an empty day to a busy hour would waste whole steps |
| The step stops at a time before which it has every scan | Failed in the simulator, with joins of 10 ms, and was not committed. Slices are read eight at a time, so the earliest clean cut had too many candidates for 60 s, and the progress stayed at 0. Scans of one instant could not have been cut at all |
| The step stops after any slice, and returns the unread ones (chosen) | It discards the reads in flight. The runner sizes the next step by the last one's duration, and replicas split slices to that size. Neighbors are merged again, so a checkpoint has a few slices for each group |

## Priority

At first a step was only a sweep with a deadline of 60 s. Beside eight jobs, a simulated sweep of 400 ms was then shed, because admission counted the jobs' 76 s of queued rows.
Job rows now bypass admission, and are throttled above 70% utilization. The same test then answered every sweep.

## Checkpoints in a large cluster

An epoch costs every member something, so the longest interval between checkpoints is now 100 ms for each member, from 10 to 60 s. A lost runner repeats at most that much work. The effect on a fleet was not measured.

## Expiry

A job without `from` starts at each replica's purge watermark, as a recall does, so a fast clock hides no scan. It fails only if a watermark passes unread scans that the leader's clock had within the retention at the start.
A leader whose clock is behind by more than the grace can therefore fail a job needlessly, but cannot make it incomplete.

## A change of scorers

With `since_scorer_digest`, the delta also has every enforcing rule that tests a score. All other rules match alike under both scorers, so the joined match, less the forms that match with
the active scores, plus those that match with the previous ones, is the previous match. A second pipeline (`PreviousScoring`) computes the previous scores. Its join is wasted, but it has all the failure handling of a sweep.
Two separate steps, one under each digest, were rejected: they could read different rows.
