# A backup with a flipped bit was restored

**Found by** an independent tester (a model) of the catalog. With one bit of an idempotency key flipped, the repeat of an old deletion removed a later ban.

**Cause.** Only the rules of a version had a hash.

**Fix.** Each page of the file has a SHA-256 hash, which the restore checks before it sends anything. A page of format 3 must have one, and one that is present is always checked, so a flipped format does not turn it off.

**Test.** `ProductionClusterIT`, in its restore. **Cost.** 34 bytes for each page. Backups of 0.1.0 and 0.2.0 have no such hash.
