# A postdated row was refused for minutes

**Found by** the simulator's random faults, at seed 20000002, after an unrelated change had shifted its timing.

**How it showed.** After wrong clocks, one row of a coordinator's spool stayed unconfirmed, and the feed listed its records again several times a second.

**Cause.** Slow refusals had raised the row's postdating. The corrected feed clock was at its largest lead, so each attempt was too far ahead, and was refused at once. A fast refusal kept the postdating.

**Fix.** A fast refusal halves it.

**Test.** `RandomFaultRunTest`, seed 20000002.
