# `close` overflowed the stack (K41)

**Found by** an independent tester (a model) of the clients. Closing a client with thousands of queued calls left many futures pending forever.

**Cause.** Each failed future ran a dependent action that submitted a call, and `submit` then drained the queue again, recursively.

**Fix.** A closed client fails a new call without touching the queue. `SortController` bounds its backlog with a semaphore; its `Phaser` failed at 65,535 parcels.

**Test.** `StoreTest.closeFailsABacklogWhoseFailuresSubmitFurtherCalls`.
