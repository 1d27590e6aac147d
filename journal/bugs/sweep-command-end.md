# `shunt sweep` omitted scans dated after the caller's clock

**Found by** reading (a model). On real processes, `shunt sweep --from 5m` did not list a confirmed, blocked scan that was dated two minutes ahead.

**Cause.** `--to` defaulted to the command's own clock, but a scanner's may be up to 15 minutes ahead of the cluster's.

**Fix.** The default has no end, as that of `shunt recall` and the rule preview already had. `--to 0s` gives the old range.

**Test.** `QueryCommandsIT.sweepsTheScansOfAScannerWhoseClockIsAhead`.
