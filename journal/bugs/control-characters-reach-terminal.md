# Users' control characters reached the terminal (K113)

**Found by** an independent tester (a model).

**How it showed.** `shunt parcel` and `audit --json` printed U+009B and U+202E.

**Cause.** JSON escapes only characters below U+0020, and each command had to remember the rest.

**Fix.** The command line's standard output escapes them for every command. An export writes bytes, and escapes them only at a terminal.

The first fix hid write errors: a `PrintWriter` checks those of `System.out` only if it wraps it directly. A command then exited with 0 on a full disk, and `decisions follow`
would have saved its cursor. `QueryCommandsIT` showed that, and `EscapingWriter.flush` now throws them.

**Test.** `EscapingWriterTest`.
