# The gateway dropped scans that could still be stored (K107)

**Found by** an independent tester (a model).

**How it showed.** Closing one station deleted the spooled scans of another that shared a screen. A scan dated 15 minutes and 8 s ahead was deleted 8 s before the cluster would have taken it.

**Cause.** A coordinator refused a whole resend for one closed station. The gateway took every `INVALID_ARGUMENT` and `OUTSIDE_RETENTION` as final, and the client had another list.

**Fix.** A resend stores the scans of open stations first. It reports a closed or unknown station as `OUTSIDE_RETENTION` only once its scans have expired, and marks a refusal of scans up to a day ahead. `StoreCall.isPermanent` alone decides what is final, and `resend` reports everything else as `OUTCOME_UNKNOWN`. The gateway deletes a file only after a confirmation, or after that code from `resend`.

An independent tester (a model) broke the first version twice. The last refusal alone decided, so now every refusal must be permanent. And a scanner in a wrong time zone filled the spool, so scans whose times are refused now get only its first half.

**Test.** `FleetRepairTest.resendStoresWhatItCanAndIsRefusedForGoodOnlyForExpiredScans`, and `ResendRefusalTest.resendReportsOnlyAnExpiryAsPermanent` for every error code.
