# Limits in characters counted UTF-16 code units

**Found by** the project's check of its limits. An id of 129 emoji was refused as "length=258".

**Cause.** `String.length`.

**Fix.** A rule's id, note and items, and a change's comment and key, count code points. Release 0.5.0 cannot compile a rule or a `where` that only this admits, so those wait for the finalization.

A scan's field still counts code units, and its limit says so. Nodes of 0.5.0 check it in each stored scan, and the matcher's worst case grows with it.

**Test.** `ChangeResolverTest.limitsCountCodePointsFromTheFinalization`.
