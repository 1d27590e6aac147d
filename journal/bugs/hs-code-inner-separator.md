# A slash or comma inside a later HS code

**Found by** an independent tester (a model), as a lead: `8507/6000, 9306/3010` cleared under the prefix `930630`, and `1) 7202,8000` under `720280`.

**Cause.** A list separator before four or more digits always ended a code. Only a field's first code survived that, because the whole segment is read too.

**Fix.** Two further readings; none was removed.

- A code of 4 to 6 digits may lack its national digits, so it also continues into the next entry.
- That misses `8507/6000 9306/3010`, where the second code starts inside an entry. So a list separator directly after a heading is also read as a period.
  Headings pair with their digits from the left: otherwise `8471 3010,8507 6000` would match chapter 30.

**Test.** `SpellingsTest.readsHsCode`.

**Cost.** A list of headings is ambiguous: `8507, 9306, 3004` now matches `930630`, as `9306, 3004` already did.

The error for the prefix `9306.3` suggested `09306.3`, which is valid and bans chapter 09. It now suggests `9306.30` (`ConditionsTest`).
