# A continued search of an old log returned the same gap forever (N62)

**Found by** an independent tester (a model), in a log from before 0.4.0 whose clock had stepped back.

**Causes.** A search continues by time, and a backward step defeats that twice.

1. The file after the step was read in full, because any gap record in it can report a loss at later times.
2. While the file before the step is read, no time marks the progress: the next file starts earlier. This second cause was found by reading, during the fix of the first.

**Fix.** For the first, a seek scans the bytes that it would skip for a gap record, without parsing lines, and stops before each one. For the second, the coordinator keeps
the reader of the last 16 continued searches that ended unfinished, and a repeat with the same parcel and `from` resumes it. An old log never changes, so its findings stay valid.

**Tests.** In `LegacyLogTest`: `searchFromATimeSkipsTheEarlierPartOfTheFileAfterABackwardStep`, which was an expected failure, and the two after it.

**Cost.** Up to 8 MiB of findings stay in the heap. The scan of one file counts as one block, so it is not paced.
