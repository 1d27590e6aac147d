# An import removed a colleague's ban (K5)

**Found by** independent testers (models) of the rule files and of the operator's tools, in two ways. A script's import removed a name that a colleague had added,
if the script's token had changed the rule's note since. And after "Start a new history", an export from before it deleted newer rules.

**Causes.** `ImportConflict` attributed each rule only to its last change. It also mapped a base version below the history, or none, to the first version, which was therefore never checked.

| Option | Result |
| --- | --- |
| Refuse if another token ever changed the rule | Rejected: a script that has adopted the colleague's name would be refused at every later edit of that rule |
| Also attribute each item and value that the import adds or removes to its last change | Chosen |

**Fix.** That, and a base below the history or above the active version is older than all of it. The history is now read past its first page. After ten versions, consecutive
versions of the caller, or of others, are compared as one, so a colleague's old change does not make a script's own versions count as foreign.

A second tester (a model) found that a script got no warning for undoing its own token's item if it also edited the rule's note. A third found the same if it added another name. Every undone list item now gets the warning.

**Cost.** A script needs `--overwrite` to change rules that another token published in version 1, or to import another cluster's export whose version is above the active one.
An import reads up to 50 versions instead of 11; older ones count as one change, which can only refuse too much.

Two cases remained: [another cluster's export](foreign-export.md), and [a script's own token](script-import-shared-token.md).

**Tests.** `RulesCommandIT.refusesToUndoAnotherAuthorsChangeToARuleThatTheCallerChangedSince`, which failed before the fix, and `ImportConflictTest`.
