# A trusted disk's uncommitted change took a lost change's number (K59)

**Found by** an independent tester (a model) of the catalog's log. After `--trust-catalog-disk`, version 5 had other rules than had been served under
it, or a revoked token worked again.

**Cause.** The override commits the whole log of the trusted disk, whose last change may never have been committed. The recovery compared only numbers with
the witnesses. With two or more lost versions it noticed the loss, but still kept the uncommitted version under its number.

**Fix.** Witnesses record the hash of the newest active version. A leader extends and activates only committed versions, so only an inactive head is in doubt.
The recovery discards it unless a witness saw it active with that hash, and discards any version that a witness contradicts. A recorded topology replaces a
different one of the same epoch. Until its recovery has ended, a trusted replica gives workers no version and creates no epoch.

| Option | Outcome |
| --- | --- |
| Only compare hashes at equal numbers | Rejected. A witness that has seen version 7 cannot check version 5 |
| Publish the doubtful change under a new number | Rejected. Its author may have been refused, or revoked, since |

**Tests.** `TrustedDiskTest`.

**Cost.** A head whose activation the trusted disk lacks is lost if later versions were lost too, even if it was acknowledged. Join workers write their witness
record twice for each version.
