# A code without trailing zeros cleared, and a hazard class counted as a UN number (K100)

**Found by** an independent tester (a model). `9302` missed the ban `9302.00`, like all 271 subheadings that end in 00. `Class 9` satisfied `missing: un_number`'s need for a code.

**Cause.** Only one zero was restored, and only after three digits. Details were removed only if a code remained.

**Fix.** In matching version 6, `ShortHsCodes` pads a number with zeros if that gives an existing code. `missing` holds if no digit remains without the details. The digits stay a code, because a spreadsheet turns 0009 into 9.

**Tests.** `MatchingVersion6Test`, and `GuidePropertiesTest` over every heading and subheading.

**Cost.** A code such as `8471.41` has two more terms. A bare `9` now also counts as missing.
