# One large replacement made every later backup fail (K34)

**Found by** an independent tester (a model) of the catalog. After 140,000 rules with long ids replaced as many others, `shunt catalog backup` timed out.

**Cause.** A version's rules are limited to 60 MiB, but its delta also holds the deleted ids. A page never splits a version, so this one exceeded the 64 MiB of a message.

**Fix.** In such a page, one bit for each rule of the previous version replaces the deleted ids. The restore rebuilds the delta, and the content hash verifies it. Refusing the change was rejected, because it is
within the documented limits and stored histories already have such versions. Splitting the version was rejected, because a restore would need half a version in the replicated state.

**Test.** `HistorySizeTest.backsUpAndRestoresADeltaThatExceedsAMessage`.

**Cost.** Backup format 3. Such a page makes the replica replay the history up to it.
