# A briefly unreadable certificate was never loaded (K143)

**Found by** an independent tester (a model).

**How it showed.** The listener kept the old certificate, while the metric had the new expiry.

**Cause.** A failed load recorded the files' versions, and chmod changes none. The metric read the certificate alone.

**Fix.** A failed load is repeated at most once a second. The metric advances only if a TLS context can be built from the certificate and its key.

**Test.** `FileBackedValueTest`.

**Cost.** One more TLS context for each renewal.
