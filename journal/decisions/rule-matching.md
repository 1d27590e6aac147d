# What "ignoring punctuation" means

**Problem.** The contract matches names as "consecutive whole tokens, ignoring punctuation", and "where in doubt, match".
Punctuation can be a separator (`AERO-CARIBBEAN` = `Aero Caribbean`) or nothing (`S.I.S.` = `SIS`, `O'Brien` = `OBRIEN`), and
the OFAC list needs both.

| Option | Result |
| --- | --- |
| Punctuation is a space | Misses `AEROCARIBBEAN` and `OBRIEN` |
| Punctuation is deleted | Misses `Aero Caribbean` |
| Ignore all separators, and require token boundaries only at the ends | Misses nothing, but the keyword `carpet` matches `car pet`, which is not a whole word |
| **Whitespace is a hard gap, and punctuation a soft one that may vanish** | The union of the first two, for each gap separately. Chosen |

Only the last was built; the others were rejected on these examples. Three details came from counterexamples:

- Removing the legal form alone loses matches: `Acme-Co` must still match `AcmeCo`. An item keeps its longer variants
  unless a hard gap makes them redundant.
- `U.S.A.` ends in `S.A.`, so a legal form cannot start inside an acronym.
- NFKD of a whole string turns `Acme™` into `acmetm`. Only letters and digits are decomposed.

**Checks.** Each of the 9,130 OFAC names matched itself in four spellings (as listed, lower case, punctuation deleted,
punctuation as spaces). The rules that matched most other listed names were `AL-AQSA` (193), `RIHS` (117) and `AL-HARAMAIN`
(90); no generic word was among the top 14. The checker's matcher, written separately from docs/rules.md, agrees with
the index on 3,000 random scans against 1,000 rules each.

## Importing over a colleague's change

A CSV file does not say which version it came from. A `base_version` column would, but only for files that were exported, and
it would break every reader that expects rule fields as headers. So the import infers the base: it walks back through the
history while the previous version is closer to the file. It refuses only if another token wrote one of those versions, since
going back and forth between one's own files is ordinary. The blind spot is an edit to the very field that a colleague changed.
