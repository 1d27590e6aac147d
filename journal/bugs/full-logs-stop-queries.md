# Queries failed while most catalog logs were unwritable (N29)

**Found by** an earlier check, and listed in the guarantees.

**Cause.** A replica whose log had failed counted as restarted, and answered no pin until it had caught up. Its pin register is in memory, and had lost nothing.

**Fix.** It keeps answering pins, as it does across a seal. A halt for lost or diverged state still ends that.

**Test.** `RatisLogIT.answersPinsWhileAMajorityCannotWriteItsLogs`.

**Open.** A pause of one of three replicas while another restarts leaves no majority, so no fix is possible. A replica that restarts on a full disk answers no pin either, because its register is gone.
