# A screen was older than the same client's acknowledgement (K16)

**Found by** an independent tester (a model) of the clients. With overlapping calls, screens delivered version N − 1 after `changeRules` or `getActiveVersion` had returned N.

**Cause.** Only queries passed through `VersionSequencer`.

**Fix.** Acknowledgements and reads of the active version pass through it too. A read that a newer result has overtaken is repeated; `getActiveVersion` returns the newer
version instead. Only raising the delivered version was rejected, because it would rerun every running screen.

**Cost.** These calls can wait up to 100 ms for the same client's older queries. A long sweep or an ordered recall of that client is rebased at once, and delays nothing.

**Test.** `CatalogVersionOrderTest`.
