# The gateway's spool

**Problem.** A gateway answered `"stored": false` and resent the scans from memory. A review (by a model) stopped it with a station down, and lost 10 of 10
scans without a message. It also dropped scans silently once the client's resend buffer was full.

| Question | Options | Choice |
| --- | --- | --- |
| When to write | Before every screen; only before an unconfirmed answer | The second. A confirmed screen costs nothing, and a caller without an answer still owns its scans. The client releases such a result with at least a tenth of the deadline left, which the write must fit into |
| Layout | A segmented log; one file for each screen | Files. Confirmations arrive in any order, so one dead station would pin every segment of a log. The cost is a 4 KiB block for each screen |
| `fsync` | Before the answer; never | Never. It does not fit into 15 ms on a slow disk |
| A full spool | Answer and drop; drop the oldest; fail the screen | Fail. Only then does the caller know that it must resend |
| Whose files a gateway takes | Those of its port; of its token; of its cluster | A port can serve another cluster next, whose stations have the same names, and tokens are rotated. So a subdirectory lists the token's hash and the seed addresses, and one match suffices |

The client still resends from memory first. The spool sends a file only after that has failed, or after a restart.
