# A ban behind a large change stopped all queries

**Found by** the developer (a model) who measured [a ban's wait behind a large change](slow-change-blocks-ban.md).

**Cause.** Each version had its own activation timeout: almost 50 s for a change of 47 MiB, and 10 s for a ban. Activating the ban also activated the large change, which no worker had indexed yet.

**Fix.** A version's timeout ends no earlier than that of the version before it, plus its own allowance for its size.

Real processes, all on three cores of a busy machine, one run each. The change has 1,500,000 names, and each screen is sent 0.2 s after the previous answer.

| Rule workers | Bans | The change took | Bans with 504 | Screens that failed |
| --- | --- | --- | --- | --- |
| 2 | None | 18.9 s | | 0 of 104 |
| 2 | One a second | 21.6 s | 4; the first was sent 13.6 s before the activation | 0 of 118 |
| 10 | None | 45.0 s | | 1 of 213 |
| 10 | One a second | 24.9 s | 17 | 64 of 181: all, for 45 s |
| 10, with the fix | One a second | 42.1 s | 29 | 0 of 218 |

**Test.** `LargeChangeTest.banDoesNotShortenTheWaitForWorkersToIndexALargeChange`, which failed before the fix.

**Cost.** If the workers are too slow, such a ban is acknowledged later.

## The wait itself stays open

The ban's version contains the large change, and every query after its acknowledgement must use that version. None of these was built:

| Option | Assessment |
| --- | --- |
| Acknowledge at the commit | The outage above, or queries on an older version, which breaks P3 |
| Give the ban the lower version | It rewrites committed versions, whose hashes chain |
| Index before the commit | The only real fix. Workers would hold uncommitted rules and rebase them on each ban, which is a new protocol. A ban would still wait for the large commit, 4 to 5 s above |
| Wait 60 s over HTTP | The ban takes effect no sooner, and callers whose own timeout follows the documented 10 s would get no answer |
