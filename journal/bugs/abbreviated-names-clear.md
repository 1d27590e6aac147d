# Abbreviated names cleared (K101, K103)

**Found by** an independent tester (a model). `MARINE INDS ORG` missed `MARINE INDUSTRIES ORGANIZATION`. An item with a no-break space matched no abbreviation. 58 of 994 OFAC names with `COMPANY` missed as `CO.`.

**Cause.** Only all first or all last variants were indexed. Words were sought in the raw item. Legal forms were ignored only at a name's ends.

**Fix.** In matching version 6, `WordVariants` finds words by their plain reading, indexes up to 64 combinations of each kind, and has groups for four legal forms inside a name.
Under `whole_name`, a form such as `Joint Stock Co.` counts too. Of 2,010 fully abbreviated OFAC names, 92 missed before, and none does now.

**Tests.** `MatchingVersion6Test`, `GuidePropertiesTest`. **Cost.** 8% more memory for OFAC's names; see [matching-version-6.md](../decisions/matching-version-6.md).
