# What a change asserts

## Problem

Every conflict check read diffs. A rule that an author named, but that already had that content, was in no diff, so a revert, a schedule or an earlier proposal removed it unnoticed.
Independent testers (models) showed that in six scripts on real processes. The options below were compared by their failure cases, and not measured.

## Choice

A change asserts its diff and a set of unchanged rules. `ChangeIntent` stores that set beside the delta, so digests and the workers' deltas stay as they were.

| Change | Asserts | Its version stores |
| --- | --- | --- |
| Edit | Its upserts | The unchanged ones |
| Edited export | Its edited rows | The unchanged ones |
| A source's file, or one without a digest | All its rows | Only the name of the source |
| Rollback | All rules of its version | Nothing |

| Question | Rejected | Chosen |
| --- | --- | --- |
| A proposal's unchanged rules | As upserts in its delta: reviewers would see the whole list, and a few feeds would fill the 48 MiB. Derived from the base: each check, once per version, could replay the history. Any later change conflicts: a daily feed would void each schedule | Their ids. The last option serves until the finalization, because 0.5.0 enforces it |
| A feed's unchanged rows, against other proposals | Recording them: each daily import would void every proposal about one of its rules | Only an older file of the same source conflicts, and only if it modifies or deletes |
| A program that upserts a whole list every hour | Storing its ids each time, which would fill the history | Over 4 KiB of ids, each is stored again only after a change of its rule, another author's repetition or a new proposal |
| Two schedules of one rule | Resolving the second against the first: its approver would have reviewed a diff against a version that may never exist | Refusing the second approval. An approval that applies at once is never refused for a schedule, so an urgent ban goes first |
| An upsert over a colleague's ban | Requiring `base_version` for each narrowing: the external contract makes it optional, and it fails on any concurrent change | A conflict only if another token wrote the rule last. Proposals are exempt, because the approver sees the diff, and a `base_version` would let any feed void them |
| A feed over a manual ban | Keeping the manual rule: the source would not equal its file. Comparing authors alone: each rotation of the feed's token would stop it | A conflict if another token's edit, export or revert follows the base of the feed's last file |

## What failed

- The first messages named only the last write of a rule, so a repetition hid the change that the author needed to see. They now name both.
- An export takes its base from the last version that changed a rule. After a repetition, a fresh export would have conflicted with it, so a repetition counts too.
- A tester broke four of these rules: see source-export-drops-later-ban.md, feed-drops-manual-ban.md, repetition-not-recorded.md and upgrade-voids-scheduled-edit.md in journal/bugs/.
- The model failed 2 of its first 300 seeds, because it took the last version that it had read for a request's base, which a schedule can overtake. It now takes the actual base.

## Checked

`ChangeSequenceTest` runs 150 random steps of two analysts for each seed: edits, merges, files, reverts and rollbacks, direct, proposed and scheduled. Each version must have the rules that its author asserted,
and drop none that was written after its base. An edit's approval may fail only if one of its rules was written. 300 seeds passed, and CI runs 12. `-Dshunt.changeSeedCount` sets the number.

On the code before the change, all 12 seeds fail.

On three shared cores, one run each, with 190,000 rules: a source's unchanged import took 6.1 s, and its proposal with one more rule 5.0 s. Upserting them all unchanged took 2.6 s, and modifying them all 7.2 s. The old code was not timed.

## Remainder

A `delete` names its rule, and removes it whatever it holds. A direct import that repeats a rule does not protect it from a revert.
