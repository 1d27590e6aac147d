# Spellings that 0.2.0 blocked were cleared

**Found by** an independent tester (a model) of the upgrade, who gave both releases the same generated scans.

| Rule and scan | Cause | Outcome |
| --- | --- | --- |
| UN number `3480`, `3'480, 1'203` | `'` had become a list separator | Fixed: the field is also read with its inner marks as periods, like an HS code |
| Party `ベルマ-テック&サンズ`, `ベルマ テック and サンズ` | Only the visual reading has `&` as `and`, and it had begun to read the dash as `ー` | Fixed: items and fields are also read with a period for that dash |
| Prefix `9306`, `HS 9301 9306 (2022)` | 0.2.0 counted the digits in parentheses, and so split the rest into words | Open |

The last equals `HS 8471 3010 (2022)`, one code and its edition, which 0.2.0 wrongly put into chapter 30. It is the ambiguity of [`8507 9306`](hs-code-list-with-slashes.md).

**Tests.** `SpellingsTest.findsAUnNumberWithAnInnerMarkInAList` and two cases of `matchesParty` failed before the fix. The tester's cases were rerun on real processes. One author changed the engine and the checker.

**Cost.** Text with a dash after kana has up to twice the readings. The compiled format is 6.

The first fix for kana used the category Pd, and a second tester (a model) found that it missed the minus sign U+2212. It now uses the property Dash, as the visual reading does.
