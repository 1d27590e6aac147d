# The feed stood still for over a minute after wrong clocks

**Found by** the simulator's random faults, at seed 110000003, after unrelated changes had shifted its timing.

**Cause.** Leases can leave a feed clock up to 8 s beyond the largest lead that a replica accepts. Writers follow that clock, so every fence was refused. The clock runs a tenth slower than time, and needed up to 80 s to fall back.

**Fix.** The clock stands still while it is beyond the lead. It is only a suggestion for writers, and stays ahead of the horizon.

**Test.** `RandomFaultRunTest`, seed 110000003.
