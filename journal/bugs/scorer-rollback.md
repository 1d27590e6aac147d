# A rollout that added a scorer could not be rolled back (K46)

**Found by** an independent tester (a model) of the operator's tools. An appended scorer threw on every scan, and `scorers activate EARLIER_DIGEST` was refused.

**Cause.** `TopologyChanges` refused every shorter list, whether or not a rule used the name.

**Fix.** The last names may go if no stored version uses them. Four things follow from a list that can shrink:

- The command names the head version that was checked, and is void if an earlier leader's version precedes it in the log.
- A worker's index follows any change of the list, not only growth.
- An index can have more scorers than a query has scores. A missing score makes every rule on it a candidate, so it could cause an error but never a `clear`.
- A restore checks the scorers that the backup's rules use, not those of its topology. No name can be removed while lost versions await a restore.

A name that any version has used still cannot go, because a recall matches that version with current scores.

**Test.** `ScorerActivationTest.rollsBackAnAddedScorerThatNoRuleUses` and the two tests after it.

**Cost.** A removal reads the whole history once, off the event loop. `CatalogCommand` has one more optional field.
