# The checker's matcher at matching version 3

A developer (a model) who had not read the engine's matcher updated the checker's from docs/matching.md alone. `RandomRules` now draws Hangul, kana, titles, suffixes, slashes and HS labels.
That changed the checksum in `CompiledRulesTest`, but not the encoding. `RuleIndexTest.agreesWithTheCheckersMatcher` requires equal results again.

A one-off comparison of about 10 million pairs of an item and a scan, over a wider alphabet, found three causes of disagreement:

- The checker took an item without a token, such as a tatweel alone, for an absent condition. It now matches nothing.
- The specification did not say that a number in scientific notation needs 4 digits to be an HS code. The checker follows the engine here.
- The engine split at a slash between two single letters outside the Basic Multilingual Plane (`𝐌/𝐒`), because Java's lookbehind stepped back by UTF-16 units.
