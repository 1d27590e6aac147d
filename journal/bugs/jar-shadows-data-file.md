# A jar's resource shadowed a data file that preceded it

**Found by** an independent tester (a model) of the [fix of the class loader](scorer-class-path-shadowed.md).
With `class_path: [models/risk.bin, scorer.jar]`, the scorer got the jar's default `risk.bin`. It scored 1 instead of 900, and a parcel cleared.

**Cause.** Data files were searched after all jars and directories, and only the first of each name was listed.

**Fix.** The name of a data file is looked up in every entry, in order. Nothing changes under a digest of 0.2.0.

**Test.** `ScorerResourceOrderTest`. The tester's cluster now scores 900.
