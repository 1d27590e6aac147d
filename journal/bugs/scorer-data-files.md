# A listed model file changed scores before its activation

**Found by** an independent tester (a model) of the operator's tools. With `class_path: [classes, models/model.txt]`, a new model and a restart turned 100 of 100 parcels from `block` to `clear` under one digest.

**Cause.** A class loader ignores a file that is no jar, and the worker's copy had lost its name. The scorer could only read the original path.

**Fix.** Such an entry is a resource under its file name. Its copy keeps the name, and the digest covers it. Refusing the entry was rejected, because 0.2.0 told users to list model files.

A copy that 0.2.0 made has no name, so it behaves as before until the next `shunt scorers activate`. The first fix kept the name when a worker on an
empty disk copied its scorers under that digest, and another tester (a model) got two scores in one sweep. That copy now has no names either (`ScorerVersionsTest`). A scorer that reads a path is still outside the digest.

**Test.** `FileScorerArchiveTest.listedDataFileIsAResourceOfItsCopyAndItsNameIsInTheDigest`.

**Cost.** One activation after the upgrade, for clusters with such entries. The format of `scorers/` stays 1.
