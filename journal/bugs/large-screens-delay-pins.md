# Concurrent large screens caused false 503s

**Found by** an independent tester (a model): 16 screens of 64 MiB stalled a coordinator for 8.8 s, and it reported a healthy catalog as unavailable. The 503s were reproduced, and a stall of that length was not.

**Cause.** Each request validated and hashed 512 scans in every iteration of the event loop, whatever their size. With long fields that is 3 MB for each request, and a pin needs several iterations.

**Fix.** A page also ends at 128 KiB, for stores too.

**Measured** on real processes on three cores, one run each: 16 concurrent screens of 60 MiB, with 50,000 and then 10,000 scans, beside small screens with a deadline of 500 ms.

| | Responses with 503 | Small screens that failed |
| --- | --- | --- |
| Before | 32 | 40 of 137 |
| After | 0 | 6 of 222: five with 429, and one with 504 |

The slowest small screen took 0.62 s before and 0.93 s after. That delay was not traced. A screen still starts all its rows in one step.

**Test.** `ScanDecoderTest`.

**Cost.** A request with long scans takes more iterations.
