# Two kinds of repetition protected no ban

**Found by** an independent tester (a model), in the fixes for 0.6.0. An export deleted a rule that a large upsert had repeated since. Under `require_approval`, an export that only repeated a ban proposed nothing, so a revert removed that ban.

**Cause.** A large upsert stores an id again only after a new proposal, and the catalog cannot know of an export. A change without a diff was proposed only if a pending proposal contradicted it.

**Fix.** A version marks that it omits ids, and counts for each rule whose last stored write is its author's repetition. Storing every list would fill the history, and a chain of references would cost each check the list's size for each version.
An export that repeats another token's rule is now proposed. Recording it without an approval was rejected, because one token could then publish a version.
The tester's script never approves that proposal, so its second case still shows; a copy that approves it was run.

**Tests.** The two `AssertedRulesTest.largeRepeatedUpsertConflicts…` tests, and `exportThatRepeatsAnotherTokensBanIsProposedOnce`.

**Cost.** A rule that the program no longer lists can get a false conflict, which `base_version` confirms.
