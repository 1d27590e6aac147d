# A recall job was unknown during a recovery

**Found by** random-fault seed 160000041, which is now in `RandomFaultRunTest`. A read of an acknowledged job got `NOT_FOUND`, but no job was lost.

**Cause.** A restarted coordinator had pinned, but its components still had the empty topology. A node withholds from them a topology that conflicts with its witness record, as during a recovery.
Reads of jobs trusted the pin that had checked their token. Parcel lookups and statistics pinned again, but did not compare the epochs either, so by reading they could have searched no group.

**Fix.** All three continue only if their topology is at least as new as the pinned one, and otherwise get `CATALOG_UNAVAILABLE`.
The feed, which answered with an empty page, and the version gate of rule statistics had the same fault. They pin first if the topology is empty, or the gate closed.
