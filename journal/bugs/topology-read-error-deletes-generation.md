# A read error deleted a generation's log

**Found by** an independent tester (a model). One failed read of `generation-1/topology` at a start deleted the intact log, with the last copy of an acknowledged ban. No release had this bug: the fix of a failed sync introduced it.

**Cause.** The replica halted and then probed as generation 0, so a peer's announcement started generation 1 again. `GenerationDirectories` took the existing directory for the remainder of a failed attempt.

**Fix.** The replica retries the read every 3 s. Until it succeeds, it follows no announcement and refuses `catalog recover`. A directory is replaced only by the process whose own sync of it has failed.

**Tests.** `UnreadableGenerationIT` and `GenerationDirectoriesTest.keepsAnExistingLogOfTheSameGeneration`.

**Cost.** A replica whose topology file stays unreadable no longer follows a later generation. Its status says to empty the directory.
