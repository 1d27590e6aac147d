# A lookup with `from` omits a record of a coordinator whose clock is behind

**Open.** **Found by** an independent tester (a model), in two recorded histories and then with one coordinator 10 s behind. 0.5.0 has it too.

**Symptom.** A lookup from just before a screen listed the scan, but no record and no gap. Without `from` it had the record.

**Cause.** `ParcelRead` compares `from` with the record's `at`, which is on its coordinator's clock.

**Options,** by reading. The row's feed time is no better, because it follows the same clock unless that differs widely. The later of `at` and `scanned_at` would find a screen's record,
but continued lookups are ordered by `at`, and a sweep's record would still be missed. Nothing was built, and there is no test yet.
