# Queries failed while most catalog logs were unwritable (N29)

**Found by** an earlier check, and listed in the guarantees.

**Cause.** A replica whose log had failed counted as restarted, and answered no pin until it had caught up. Its pin register is in memory, and had lost nothing.

**Fix.** It keeps answering pins, as it does across a seal. A halt for lost or diverged state still ends that.

**Test.** `RatisLogIT.answersPinsWhileAMajorityCannotWriteItsLogs`.

**Open.** A pause of one of three replicas while another restarts leaves no majority, so no fix is possible. A replica that restarts on a full disk answers no pin either, because its register is gone.

On real processes, with the third replica paused throughout, queries returned 4.9 s after the kill of the restarted one, which includes its start. The witnesses stand in for the paused replica.
Pins from the one remaining replica were rejected: it cannot tell this from a partition whose other side acknowledges a ban. A lease would tell, but makes P2 depend on clocks, and delays each failover by its length.
For a restart on a full disk, a reserve file that the replica deletes was considered, and not built. Whatever filled the disk takes that space too, and the election needs a write.
The same test ends with that restart, as an expected failure. Answering from the log without an election was rejected: a restarted replica may be on an old disk, and only a committed entry shows that it has caught up.
