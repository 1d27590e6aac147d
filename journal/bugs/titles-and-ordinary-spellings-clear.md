# Names with titles, initials, other spaces or another order cleared (K104, K105, N8)

**Found by** an independent tester (a model). The item `Dr. Osvin Tarvelli` missed `Osvin Tarvelli`. Under `whole_name`, `Mr` or `c/o` cleared a name. Under `fuzzy`, so did a space, the family name first, or an initial.

**Cause.** Titles were ignored only around a comma, and an edit only changed the letters of one long word.

**Fix.** In matching version 6, `Addressing` removes titles, positions and care-of parts, and `MiddleInitials` a field's initials. A name matches with its own legal form attached, with its two words swapped, or cut inside a word from 20 characters.
`fuzzy` also allows other spaces, an edit in a short word of a long or personal name, and a person's other orders, initials and two middle names.

**Open.** A name joined to another legal form than the listed one clears. Stemming and transliteration are features.

**Tests.** `MatchingVersion6Test`, `GuidePropertiesTest`. **Cost.** See [matching-version-6.md](../decisions/matching-version-6.md).
