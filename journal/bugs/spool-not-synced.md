# A power loss could take 35 s of the gateway's spool (N14)

**Found by** an independent tester (a model).

**How it showed.** The manual admitted it.

**Cause.** No file was synced.

**Fix.** `SpoolSyncer` syncs the new files every 250 ms, on up to 32 threads, and then their directory. No answer waits for it, because an unconfirmed screen is already near its deadline. The Java client still keeps its scans in memory, and tells its caller through `storeOutcome`.

**Test.** `ScanSpoolTest.syncsANewFileAndThenItsDirectory`. No real power loss was run.
