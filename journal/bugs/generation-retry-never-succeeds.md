# The retry of a generation's start always failed (K134)

**Found by** an independent tester (a model), with one EIO from the fsync after the rename to `generation-1`.

**Cause.** Each retry renamed onto the directory that the first attempt had left.

**Fix.** The retry removes that directory, which no server has opened, and repeats the rename. A second fsync alone could succeed without storing it.

**Test.** `GenerationDirectoriesTest.createsTheDirectoryAgainAfterAFailedSync`. **Cost.** None.
