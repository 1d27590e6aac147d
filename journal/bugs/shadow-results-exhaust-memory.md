# Results with shadow rules exhausted a coordinator's memory (K129)

**Found by** an independent tester (a model).

**How it showed.** About 25 slowly read sweeps ended it with `OutOfMemoryError`.

**Cause.** The HTTP server weighed a sample of decoded rows without their shadow ids. A query's match pool omitted them too, and kept the encoding of every distinct match.

**Fix.** A reply reserves the exact size of its encoded rows. The pool charges each distinct set of shadow rules once, and keeps at most 1 MiB of their encodings.

**Test.** `HttpServerTest` (the refusal of a second large result), and the two shadow tests of `MatchPoolTest`.

**Cost.** Past that 1 MiB, a query decodes the match of each row.
