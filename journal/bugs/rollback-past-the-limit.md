# A rollback to a full version was refused

**Found by** an independent tester (a model) of the catalog.

**How it showed.** A ban made a version of 500,001 rules. After 400 of them were deleted, `rules rollback` to that version got `LIMIT_EXCEEDED`.

**Cause.** Only a change of up to 4 KiB could use the reserves above the limits of a version, and a rollback is an ordinary change.

**Fix.** The command marks its change as a rollback, which may use the reserves of the count, the encoded size and the compiled size. Raising the limits to the largest past version was rejected, because
any program could then fill the reserve again.

**Tests.** `RollbackLimitTest` and `CompiledSizesTest.rollbackOfAnySizeMayUseTheReserve`.

**Cost.** One field in the wire protocol.
