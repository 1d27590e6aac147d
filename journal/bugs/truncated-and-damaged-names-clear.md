# Truncated and damaged names cleared (K102)

**Found by** an independent tester (a model). Each contradicted the guide and followed the specification.

| Damage | Cause | Fix in matching version 6 | OFAC names that missed |
| --- | --- | --- | --- |
| Cut at 29 characters | Only names of 24 letters were indexed as long | 17 letters, and cuts with fewer than 16 as whole names | 39 of 3,318 under `whole_name` |
| A lost `ř`, `ğ` or `æ` | Eleven choices for a lost letter | Thirty, in a word that has kept letters | 1,525 of 7,073 |
| Other code pages | Seven were known | 23 more, and 8 encodings that are repaired only exactly | 3% to 88% |
| Folded email | Q-encoded words and soft line breaks stayed in the text | `EmailFolding` adds the unfolded text | Not counted |

A decoder of Shift JIS replaces bytes that it cannot pair, and 555 of 1,743 such names still cleared. See [the later fix](short-cuts-and-lost-bytes-clear.md).

**Tests.** `MatchingVersion6Test`, `GuidePropertiesTest`. **Cost.** Damaged names have twice the false matches; see [matching-version-6.md](../decisions/matching-version-6.md).
