# Changes that remove only the bans their author has seen

## Problem

In 0.3.0 the command line guessed the base of a file from the token's name, the presence of a terminal and shared rule ids. An independent reviewer (a model) removed an acknowledged
ban in six ways on real processes: a JSON file with another cluster's version number, a token's first import, an unrelated file, a shared token, `--overwrite` after a stale dry run,
and `replace_all`, which had no check. A truncated list of 4,000 names lost 2,440 once its rule was renamed, and a rollback deleted a later ban. Three earlier fixes had each added a guess.

## Choice

The catalog resolves an edit, replacement, revert or rollback to one `ResolvedChange`: an explicit diff and its conflicts. Validation, limits, previews and publication all read that diff.
`base_version` confirms the conflicts, and never alters the diff, so a preview shows exactly what its confirmation publishes. The options were compared by reasoning, not by measurement.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Unit of the merge | Fields or items. One author adds `origin=GB` and another a party: the merge is clean, and narrows a ban that the first never saw | Whole rules |
| A digest together with `base_version` | An exact replacement, as in 0.3.0. The dry run shows the merge, so its version would confirm a diff that nobody saw | The same merge |
| What a file without a base may do | Only add ids. That refuses a further name in a list, and a renamed rule | Anything after which each old ban is still covered, under any id. The test is conservative |
| Truncated lists | Recognizing the truncation point, which any further edit hid | A list that may exceed a cell needs the confirmation to lose any item |
| A revert after a rule was changed and changed back | Comparing content only. A colleague may have added the same ban again on purpose | A conflict that can be confirmed |
| A preview | A flag on the write. Coordinators fetch no payload for writes, and a timeout would be `OUTCOME_UNKNOWN` | A read that shares the queue of large compilations, so that it delays no urgent ban |

## Imports with `--dir`

The external contract gives such a file the active version as its base. Taken literally, that brings back [an older fault](../bugs/import-undoes-change.md): the local script removes
a ban that an analyst published with another token. The exemption therefore covers only rules that no other token has written. A local cluster with its one token behaves as the contract says.

## Costs and remainder

- An import sends the whole file instead of a diff, and reads two versions afterwards to print what it did. With the command and a default cluster on three cores of a busy machine,
  one run each, a first import of 200,000 rules took 9.9 s instead of 7.2 s, the same file with one more rule 4.8 s instead of 3.4 s, and renaming all rules 15 s instead of 30 s.
- Merging an old export, a revert and a rollback may replay the history, on the compilation thread.
- People who share the token of `--dir` can still undo each other's changes with a file that has no digest, and a source's import undoes manual edits of its rules.
- An upsert without `base_version` replaces the rule that it names, whatever that holds.
