# A footnote mark hid a keyword, and an unpaired surrogate changed a rule

Both were leads of independent testers (models).

**`sulfuric¹ acid` cleared under the keyword `sulfuric acid`,** although 0.1.0 blocked it. Since 0.2.0 a superscript reads as its digit, for `U²³⁵`, which
put a token between the words. A field with a superscript digit is now also read without it. Doing the same for items was rejected: `U²³⁵` would match every `U`.
`SpellingsTest.matchesKeyword` shows it.

**A rule with an unpaired surrogate was published with `?` in its place.** `RuleValidator` refuses one, but runs on the catalog, after protobuf has
replaced it. `RuleCodec` now refuses it before encoding, in a `where` too. `ConditionsTest.rejectsAnUnpairedSurrogateBeforeEncodingReplacesIt` shows it.
