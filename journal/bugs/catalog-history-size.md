# A long history ended every catalog replica (K25)

**Found by** an independent tester (a model) of the catalog. When the deltas reached half of the heap, all replicas exited with `OutOfMemoryError`, and again at each snapshot.

**Cause.** The design assumed that deltas stay in a memory-mapped snapshot, but Protobuf copies a direct buffer. The whole history was on the heap, and each snapshot loaded a second
copy. Only the number of versions was limited.

**Fix.** A replica no longer reloads its own snapshot, and takes from a peer's only the deltas that it lacks. It copies each version out of its command, which also holds a compiled form.
Before it appends, the leader limits the history to half of its heap, and to under 2 GiB, at which Ratis's checksum overflows. The last sixteenth is reserved for changes of up to 4 KiB. A restore obeys
the limit too. The responses that a replica holds for download are now bounded by bytes.

| Option | Outcome |
| --- | --- |
| Really map the snapshot | Rejected. A flipped bit would be served, and get a fresh CRC at the next snapshot |
| Check the size when applying | Rejected. Replicas with different heaps would diverge |
| Limit the history to a quarter of the heap | Rejected. Histories that 0.2.0 accepted could not be restored |

**Limits.** The reserve is 127 MiB at the default heap, which by calculation is over 100,000 changes of one short rule. Small changes alone can use it up. A snapshot still writes the whole history,
and delays changes meanwhile.

**Tests.** `HistorySizeTest`, and `RequestForwardingTest.withdrawsIdleOffersPastTheLimitOfBytes`.

**Cost.** A new limit, at about the size that used to crash. One more copy of each delta when it is applied.

**Bans past the reserve (N27).** `smallChangeAlwaysFits` stays an expected failure. Each version takes at least 700 bytes of a heap and a snapshot that are finite, so some ban must be refused unless versions are deleted. These were compared by reasoning, and none was built:

| Option | Outcome |
| --- | --- |
| Exempt bans from the limit | The replicas then exit with `OutOfMemoryError`, or write a snapshot that Ratis cannot checksum, which was this bug. Queries stop too |
| Drop the oldest versions | Recalls, reproductions of verdicts, idempotency keys, backups and the conflicts of edits all read them. It is a change of the product, which [a new history](../../docs/recovery.md#3-restore-a-backup) offers as the operator's choice |
| A larger reserve | It only moves the refusal. Large changes are refused 10,000 bans or more earlier |
