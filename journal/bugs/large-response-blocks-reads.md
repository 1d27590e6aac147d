# A large response delayed other screens by a second

**Found by** an independent tester (a model) of the clients. While `curl` downloaded a sweep of 400,000 rows, screens with `deadline_ms` 150 on the same I/O thread got 200 after 0.9 to 1.1 s.

**Cause.** Each chunk queued a task for the next. With a reader that keeps up, the queue never emptied, and Netty runs tasks for up to 1 s before it polls its sockets. A deadline starts only when its request is read.

**Fix.** The next chunk is a timer with no delay, which Netty runs only after its next poll. The other tasks of an I/O thread each follow a request that it has read, so they cannot keep it from polling.

**Test.** `ReplyWriterTest`.
