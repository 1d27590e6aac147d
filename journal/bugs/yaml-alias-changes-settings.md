# A YAML alias silently changed a scorer's settings

**Found by** an independent tester (a model).

**How it showed.** `settings: {<<: *limits}` gave the scorer none of them, and a banned parcel cleared.

**Cause.** The parser reports an alias as a string with its anchor's name.

**Fix.** A file with an alias is refused, with its line.

**Test.** `ClusterFileTest.refusesAnAliasThatWouldPassForAString`.
