# Abandoned parts of a large preview held memory

**Found by** a developer (a model), on starved coordinators: copies of a large `--dry-run`'s part accumulated until other queries got 429.

**Cause.** The transport parses a large request in the background, so the root's probe overtook it. The root took the part for lost, sent it again, and never cancelled
the first copy, which ran until its deadline. The repeated request could be overtaken in the same way.

**Fix.**

- A probe shows the loss of a large request only once the part has been reported, or an eighth of its time has passed.
- A root cancels a lost part when its replacement has been reported, or when the sweep ends.

Cancelling at once was rejected: a replacement on the same coordinator would find nothing to attach to, and if every request is overtaken, none would ever run.
A lost task on a worker needs no cancellation, because it is one short batch or slice.

**Tests.** In `SweepRootTest`: `cancelsAPartThatAProbeDidNotList`, `cancelsALostPartOnceItsReplacementRuns` and `repeatsALargeRequestOnlyAfterItsCoordinatorHadTimeToParseIt`.

**Cost.** A request of over 128 KiB that a full coordinator really drops is repeated after an eighth of its deadline, instead of after some milliseconds.
