# Verifying a file filled the old generation

**Found by** reading the code, for the cost of a start's verification of its tables.

**Cause.** The scrubber read each file into a new array, which exceeds an intake node's young generation of 16 MiB. A node limits its heap only once it is ready, so a start filled up to 2 GiB with its tables. Later, every few files caused a full collection.

**Fix.** It verifies through a buffer of 512 KiB, which grows only for a larger or a damaged block.

**Test.** `ScrubberTest`.

**Measured** with an intake node's heap, on 4.5 GB in files of 30 MB, twice each on a shared machine. Peak resident memory fell from 2,095 MiB to 97 and 105 MiB, and two full collections to none. The CPU time is 2.4 to 3.9 s with either.

**Left.** A start thus needs about 0.6 CPU seconds for each GB of tables before the node is ready, which is 11 s for three days of a group's scans, and twice that under a limit of half a core. The node serves meanwhile.
