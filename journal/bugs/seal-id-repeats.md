# Two proposals of a seal had one generation id

**Found by** reading, while letting witnesses confirm a stored seal. It was not reproduced on real processes.

**Cause.** The id was that of the request, which a coordinator repeats to a new leader. A deposed leader could store that seal without a rule change that its successor committed before the same seal.
It would take its own seal for the committed one, and start the generation from a seed without that change.

**Fix.** Each proposal gets another id. **Test.** `SealTest.eachProposalOfOneSealNamesAnotherGeneration`. **Cost.** None.
