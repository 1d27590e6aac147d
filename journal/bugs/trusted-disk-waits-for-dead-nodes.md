# The override never served while half of the other nodes were dead

**Found by** an independent tester (a model) of the operator's tools. Three of five replicas on current disks asked for `--trust-catalog-disk`, got it, and waited forever. Without a catalog
the dead nodes could not be replaced either.

**Cause.** The survey needed a majority of the other nodes, which is just what that failure lacks.

**Fix.** Under the override, any answer suffices after 30 s without another. A minority cannot prove that nothing was lost, so the catalog skips 1,000 versions and epochs, and names the silent
nodes. One that returns with a later topology [stops it](late-survivors.md) until the override is repeated.

**Tests.** In `TrustedDiskTest`: `servesAboveSkippedNumbersWhileMostOtherNodesAreDead` and `lateNodeThatAloneRecordedARevocationStopsTheCatalogUntilTheNextRecovery`.

**Cost.** If the trusted disks are old and every node that knows of a revocation is down, the token works until one returns.
