# A script's import removed a ban that its token had added

**Found by** an independent review (a model) of the journal. A script imports a file without `base_version` each night. A ban that someone had added
over HTTP with the same token was gone the next morning, with a warning in the script's log.

**Cause.** The script took every version of its token for its own, because the history did not say which were imports.

**Fix.** A version records whether it imported a file without a version. The token's later versions did not come from that file, so they are protected like
another token's: API changes, rollbacks and imported exports. The file must share a rule id with the last import, or it is no revision of it.

| Option | Result |
| --- | --- |
| Refuse whatever undoes an item | Rejected: a feed removes names every night |
| Recognize imports by their comment | Rejected: `--comment` replaces it |
| Compare the file's time with the version's | Rejected: a nightly file is new and still lacks the ban, and no promise depends on clocks |
| Record the file's path | Rejected: nightly files often have the date in their name |
| Count only unattended imports as the script's | Rejected: an operator's `--overwrite` at a terminal would get the next night refused, and so on forever |

**What cannot be fixed.** Two cases give the catalog the same requests as ordinary use, in which an import must replace the catalog.

- A colleague imports a copy of the file with a further ban, under the script's token. That equals a night on which the feed had the ban, followed by one on which it has not.
- The token's first import of such a file, or an unrelated file, has no earlier import that another change could be newer than. Versions of 0.2.0 have no mark, so this includes the first night after the upgrade.

The external contract requires both. It gives a local cluster one token, says that `rules import` replaces the catalog, and names only `--allow-mass-delete` as a confirmation. So a program
that follows it may import files A, B and A, or import any file after changes over HTTP.

Protecting a colleague's import because it ran at a terminal was considered again. An operator who runs the feed by hand sends the same request, and the feed would stop on the night that it drops one of those rules.
Each of the three triggers has an expected failure in `ImportConflictTest`.

**Check.** On real processes, a nightly import over its own last one passed before and after the upgrade from 0.2.0. One over an API ban was refused, also after a restore, and passed once the file had the ban.

**Cost.** A program that mixes API changes and such imports under one token needs `--overwrite`, or the changes in its file. A version has one more field.

**Tests.** `ImportConflictTest.refusesToUndoAChangeOfTheSameTokenAfterItsLastImport` and `RulesCommandIT.refusesAScriptsImportThatUndoesAChangeOfItsTokenSinceItsLastImport`.

## People at a terminal

In 0.6.0, `--dir` gives a file the active version as its base only in a script. At a terminal, the import shows each removal and asks, as a remote import does.
A script cannot be protected: the external contract requires its import to replace the catalog, and its request equals an intended deletion. `ChangeResolverTest.localImportUnderASharedTokenDeletesAColleaguesBan` remains an expected failure.

**Test.** `RulesCommandIT.localImportAtATerminalAsksBeforeItRemovesARuleOfItsOwnToken`.

## Why scripts cannot be protected

Take two histories under one token: (1) script A adds a ban, and script B imports a file without it; (2) one script sends the same two requests, and means to remove the ban.
The external contract requires the ban to be gone after (2), with no further flag. The catalog gets the same bytes in both, so it must delete it in (1). The command could add what else it knows, but none of that separates them:

| Further input | Equal in both histories, or different in (2) |
| --- | --- |
| The file's path or ids | A script may import files A, B and A |
| The user and host | `--dir` is one machine's directory, and its scripts run as its owner. An HTTP change has neither |
| The parent process, or the time since the ban | Each run of one cron job is a new process, and a test imports within milliseconds |
| That the ban came from an edit | 0.3.0 refused that. The contract now gives the file the active version as its base |

The identity has to come from the script, and `--source` is that: `scriptsThatShareATokenKeepEachOthersBansUnderTheirOwnSources`.
