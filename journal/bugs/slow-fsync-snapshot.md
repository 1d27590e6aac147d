# A snapshot took an fsync for every chunk

**Found by** an independent tester (a model) of the catalog: with an fsync of 1.2 s, an empty replica had not caught up after 70 s.

**Cause.** It did catch up, after 102 and 110 s for 30 MiB of history. `strace` showed that Ratis writes and syncs the group's configuration after each chunk of 512 KiB. At the history's limit that is over an hour.
The first guess, that the timeout of 1 s restarted the transfer, was wrong.

**Fix.** Only the last chunk carries the configuration to Ratis. A snapshot now takes about ten syncs at any size, 13 s in that run.

**Limit.** The entries after the snapshot, up to about 16 MiB, still take two syncs for each MiB on such a disk. With that many, the whole start took 68 and 70 s.

**Test.** `RaftRulesIT.onlyTheLastChunkOfASnapshotWritesTheConfiguration`. **Cost.** None.
