# The documented limits on real processes

An independent tester (a model) went through docs/limits.md at 4b7f645d, on default heaps: at each limit, just past it, and many at once, beside small screens and bans.
Up to three clusters shared four cores of a loaded host, and most cases ran once. No node ended or hung.

| Outcome | Limits |
| --- | --- |
| Works at the limit, and is refused past it | Deadline; scans and their fields; 2,000,000 flagged rows; 10,000,000 matches; `where`; decision searches; pending calls; rules, their fields, items and compiled sizes; the history; members; tokens; requests in progress; HTTP requests and headers; connections |
| Failed | The [client's unconfirmed scans](resend-buffer-counts-queries.md); small screens [beside many large ones](large-screens-delay-pins.md); a recall of 2,000,000 rows, and some sweeps of 100,000 rows of 4 KiB, within 60 s |
| A second tester, at a8924e8f: works | 64 MiB of a recall's rules; 48 MiB in one log's search; the sizes of Java messages; the timeout of an HTTP body; unacknowledged data |
| Failed there | [Several large searches in one response](decision-reports-exceed-message.md); [the timeout of an HTTP response](steady-http-reader-disconnected.md). The Java client's 60 s for a transfer was inconclusive |
| Not run | 1,000,000 versions; 100,000 requests a second; a Java response past a quarter of the coordinator's heap; the reserves; a complete restore of 2 GB |

Ten results of 644 MB in a row left a coordinator at 4.9 GiB of resident memory.
Left as they are: the limits in characters count UTF-16 units, and of over 256 concurrent token changes some get 409 and change nothing.

Under a fast-growing history, replicas logged that a snapshot had timed out although it was written. By reading, Ratis 3.3.1 never cancels a snapshot request's timer,
which fails whichever request is pending 60 s later. At worst that snapshot is skipped until the next is due, and the log still has its entries.

Two of these were fixed later (N65). A replica repeats a request for a snapshot that fails before its own timeout (`RatisServerTest`). A timeout that never fires was rejected, because its timer would keep each closed server on the heap.
`cluster init` refuses over 4,096 members (`ClusterInitializerTest.refusesMoreMembersThanACatalogAccepts`). It also names each certificate that it writes, which the manual tells the operator to copy.
