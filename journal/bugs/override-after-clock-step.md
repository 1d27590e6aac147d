# The override failed on a clock behind that of an earlier override

**Found by** a developer (a model) of the catalog, from a tester's lead, on real processes whose clock was an hour behind.

**Cause.** The override took its term from the wall clock alone.

| It showed as | Because | Fix |
| --- | --- | --- |
| Version 2 was read after version 3 was acknowledged | The log's term was higher, so it rose by only 1, and [peers without the flag](peers-serve-trusted-log.md) saw no need for a recovery | The term rises by at least 20,000 |
| The catalog was not ready after 70 s | The disks were from before the earlier override, so the witnesses had a higher term, and refused every entry | A replica that reads such a term forces an election above it, and only then counts the witnesses again |

The wall clock stays a lower bound, because nothing else knows the terms of the lost disks.

**Tests.** In `RatisLogIT`: `overrideRaisesTheTermAlthoughTheClockIsBehindTheLog` and `overrideCommitsChangesAlthoughTheClockIsBehindTheWitnesses`. **Cost.** One more election in the second case.
