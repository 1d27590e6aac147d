# Users' control characters reached the terminal (K113)

**Found by** an independent tester (a model).

**How it showed.** `shunt parcel` and `audit --json` printed U+009B and U+202E.

**Cause.** JSON escapes only characters below U+0020, and each command had to remember the rest.

**Fix.** The command line's standard output escapes them for every command. An export writes bytes, and escapes them only at a terminal.

**Test.** `EscapingWriterTest`.
