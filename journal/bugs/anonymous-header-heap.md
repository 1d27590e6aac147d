# Callers without a token held the heap with empty headers

**Found by** an independent tester (a model), who took a coordinator to 4.7 GB.

**Cause.** The limit of 8 KiB counts the bytes of headers, but each field takes about 90 bytes of heap. A connection also kept up to 128 decoded pipelined requests while its caller did not read.

**Fix.** A request has at most 128 header fields, and as many trailer fields. Until a connection has presented a valid token, at most 512 messages and fields wait on it.
Past that, it closes after the current response. 100 ordinary pipelined requests still fit.

Live heap for each of 200 connections to a gateway, by a class histogram:

| Input | Before | After |
| --- | --- | --- |
| An unfinished request with 4,000 empty fields | 361 KB | Refused |
| An unfinished request with 127 | 14 KB | 14 KB |
| Pipelined requests with 4,000 each, never read | 1,061 KB | Refused |
| Pipelined requests with 120 each, never read | 342 KB | Closed |

Keeping only the fields that the server reads was rejected: a repeated `Expect`, or a body in chunks of one byte, would have the same effect.

**Tests.** `HeaderLimitTest` and `ActiveRequestTest.boundsThePipelinedRequestsOfACallerWithoutAToken`.
