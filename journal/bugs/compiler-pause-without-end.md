# The pause of the C2 compiler had no bound in wall time

**Found by** a reviewer (a model), by reading. It was not seen on a real node.

**Cause.** `CompilerPacer` pauses profiling until the node's other CPU time has repaid the compilers' time. The JVM reports compilations in wall time, and C1 continues
during the pause. So on a starved node the debt can grow faster than it is repaid, and on an idle one it stays until the next traffic has used 13 s of CPU time.

**Fix.** A pause ends after 600 polls, which is a minute, and its debt is cancelled. Polls are counted because a pause of the process should not end it.
The pacing itself still ends by CPU time: a node that was idle for an hour needs it when its traffic begins.

**Test.** `CompilerPacerTest.pauseEndsAfterAMinuteAlthoughTheDebtIsNotRepaid`.

**Cost.** A starved node can start one more batch of compilations each minute. That was not measured.
