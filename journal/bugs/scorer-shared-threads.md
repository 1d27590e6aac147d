# A task on AWT's event queue read another scorer's model

**Found by** a developer (a model), who looked for more threads like [that for delays](scorer-delay-thread.md). With two scorers, a restart changed `block` to `clear` under one digest.

**Cause.** All scorers of a version share a process, and the event queue keeps the context class loader of its first user. By the JDK's source, a call that waits in
`ForkJoinPool.awaitQuiescence` or a full `SubmissionPublisher` can also run another scorer's task; that was not reproduced. The threads of asynchronous channels have the system class loader, and were already correct.

**Fix.** A lookup through the context class loader throws a `LinkageError` if the nearest scorer on the stack is another one, and either has that name.
On real processes, the scan now gets `422 SCORER_FAILED` instead of `clear`. Starting the event queue early was rejected, because every process would load AWT.

**Test.** `ScorerSystemClassLoaderTest.threadWithTheLoaderOfAnotherScorerGetsNoneOfItsProviders`.

**Cost.** With several scorers, each lookup walks the stack to the nearest one. That was not measured.

**Left.** `Class.forName` does not ask a loader for a class that it has already loaded, so only a process for each scorer would prevent that.
`threadWithTheLoaderOfAnotherScorerGetsNoneOfItsLoadedClasses` is the expected failure.
