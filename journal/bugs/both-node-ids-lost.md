# With both id files lost, a directory had no owner

**Found** as a lead on [the fix for one damaged file](damaged-node-id.md), and reproduced on real processes.

**How it showed.** With `node.id` and `node.id.copy` both zeroed or unreadable, any node could open the directory, and took it over (REC-7). If the files could not be rewritten either, the owner did not start.

**Cause.** Such a directory looked like a new one.

**Fix.** The name of an empty file, `node.owner-ID`, has the id too. It has no data block to lose, and decides unless both files have the same intact id. In the first version one file overrode it, and an independent tester (a model) took over a directory with one flipped bit. Refusing every node instead would have stopped the owner.

**Tests.** `DataDirectoryTest.opensOnlyForItsOwnerWithBothIdFilesLost` and `opensOnlyForItsOwnerAfterDamageHasTurnedOneIdIntoAnother`.

**Cost.** One more file, and one more sync at the first start.
