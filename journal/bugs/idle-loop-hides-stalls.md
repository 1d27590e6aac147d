# A coordinator with short queries hid its stalls

- **Found by** `HomeCoordinatorTest.queriesStayOffACoordinatorThatKeepsStallingBriefly`, after [batches had become shorter](../decisions/spare-time-batching.md).
- **Symptom.** A coordinator that was paused for 40 of every 80 ms kept its queries, and the slowest sweep of each second took 45 to 50 ms instead of 6, in three of three simulated seeds. 0.5.0 needed two seconds to notice.
- **Cause.** Until a loop counted as stalling, only its ticks measured stalls, and an idle loop has no ticks. A stall that began between two queries was not counted, so the measured share stayed below a quarter.
- **Fix.** `StallMonitor` starts its own timer at a share of a tenth.
- **Test.** `StallMonitorTest.samplesTheStallsOfAnIdleLoopAfterTicksHaveSeenAFew`.
