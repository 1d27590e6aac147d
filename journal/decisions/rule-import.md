# Importing spreadsheets without changing their meaning

## Reading xlsx

fastexcel-reader kept `_x000D_`, appended phonetic runs to names, and gave no merged ranges. The first could be repaired
afterwards; the phonetic runs are already joined when the library returns a string.

| Option | Result |
| --- | --- |
| POI's object model | Not tried: it holds every cell as an XML tree, and a catalog has up to 500,000 rows |
| POI's streaming sheet handler | By its source, it drops a formula that has no value, turns errors into text and ignores merged ranges |
| POI for the package, strings, styles and number formats, with our own loop over the cell elements | Chosen. The jar grows from 54 to 71 MB. Strict Open XML workbooks are refused. Comparing two workbooks of 200,000 rules took 18 s instead of 9 s, in one run before number formats were cached |

A formula whose stored result is 0 is always refused. `fullCalcOnLoad` looked like the exact signal for a placeholder, but
writers also set it when they supply real results.

## Lists in one cell

Splitting names at line breaks was rejected: `Acme` and `Ltd` on two lines would block every limited company. Commas stay
within names, because 674 of the 9,130 OFAC names have one. Codes contain no separators, so they are split, except at a
comma between digits (`9601,10`, `3,480`). An export escapes whatever the import would refuse.

## The base version of a CSV file

The import used to guess the base version by similarity. That cannot work when both authors changed the same field: an edit
of a stale export and an edit of a fresh one are the same file. The file has to say which it is.

| Where the version goes | Result |
| --- | --- |
| A title row | Breaks programs that read the first row as the header |
| A column with a value in each row | Rows that are appended or pasted from other exports disagree |
| The header of an empty column | Chosen. It survives sorting, deleting rows and saving as xlsx |

A file without it is checked against every version after the first. Taking a change that the file contains as proof of its
age was rejected, since rollbacks and changes made by hand in both places fake that proof.

## Colleagues who share a token

Overwriting a version of the caller's own token used to be a warning, so colleagues who shared a token could undo each other's changes. An export that is
older than a change is now refused whatever the token, and so is a file without a version at a terminal.

One case stayed a warning, and was [narrowed later](../bugs/script-import-shared-token.md): a script that imports a file without a version over changes of its own token. The contract says that an import replaces the
catalog, and such a script has no other way to be told from its own previous run. Recording the user and host beside the token was rejected, because changes over HTTP have neither.
