# A request got 400 for an unknown station while another attempt could store it

**Found by** a model that looked for the mistake of [unavailable-screen-is-stored.md](unavailable-screen-is-stored.md) elsewhere.

**How it showed.** A store waited at a paused coordinator, and its repeat got `INVALID_ARGUMENT` from another. The client reported that, on real processes too. By reading, the first coordinator stores the scans if the station is added before it resumes.

**Cause.** The client took every `INVALID_ARGUMENT` of a screen or store as the answer of all attempts. An unknown station is the only such refusal that depends on the cluster's state.

**Fix.** The coordinator marks that refusal, and the client treats it like `UNAUTHENTICATED`: after several attempts it becomes `OUTCOME_UNKNOWN`, with the station in the message. A screen still gets 400 if all its attempts do.

**Tests.** `RejectedWriteIT.reportsAnUnknownStationAsFinalOnlyIfNoOtherAttemptIsUnanswered` and `RejectedScreenTest.reportsAnUnknownStationOnlyIfEveryAttemptDoes`.

**Cost.** One optional field in `Failure`. While a coordinator is silent, a misspelled station can get 504 instead of 400.
