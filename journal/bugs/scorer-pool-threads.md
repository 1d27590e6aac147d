# A scorer's parallel stream did not see its class path

**Found by** an independent tester (a model) of the [fix of the class loader](scorer-class-path-shadowed.md). A constructor loaded its model's shards with `ServiceLoader` in a parallel stream.
Workers found different subsets, and scored 200 or 400 instead of 800 under one digest, so a parcel cleared.

**Cause.** Only the calling thread had the scorer's context class loader. The JDK gives the system class loader to the threads of every `ForkJoinPool`.

**Fix.** The system class loader of a scorer process is `ScorerSystemClassLoader`, which delegates to the only scorer, or to the nearest one on the stack.
A thread of the common pool returns that scorer's own loader, because the JVM caches one class for each name and loader.
For the same reason, a scorer's private pool fails to load a class that another scorer has too. `shunt rules test` now runs scorer classes in such a process. Nothing changes under a digest of 0.2.0.

With several scorers, a pool task without any class of a scorer on its stack has no known class path. Its lookup of a class or resource that some scorer has throws a `LinkageError`, since Shunt's libraries alone would give another score.

**Test.** `ScorerSystemClassLoaderTest`, with real scorer processes. The tester's cluster now scores 800 on every worker.

**Cost.** The process of a scorer with a `class_path` cannot use the AOT cache. On three cores of a loaded host, one without scorers started in 1.5 to 2.4 s instead of 0.4 s.
