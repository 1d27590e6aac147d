# A simulated CPU limit outlasted its fault

**Found by** the simulator's random faults: in seed 9104305, `intake-4` kept its tasks after the last query, and a coordinator kept suspecting it.

**Cause.** The simulator was wrong. It computed the end of a scorer's step from the CPU limit at its start. At 5.9 s, `slow_cpu` had limited that node to 0.009 cores,
and `slow_instructions` made one step cost 78 ms. That and the other charges used the process's quota until 28.8 s, although the fault ended at 7.2 s.
So the node's event loop did not run for the rest of the simulation, and the coordinator was right to suspect it.

**Fix.** A step or a slice is charged in parts of at most 250 ms of quota, so a changed limit applies to the remainder. The total CPU time, the faults and the checks are unchanged.

**Cost.** Simulations with such long steps or slices have another schedule. An event loop can run between the parts of another thread.

**Test.** `VirtualProcessorTest`, whose work took 21 s instead of about 1.4 s without the fix, and that seed in `RandomFaultRunTest`.
