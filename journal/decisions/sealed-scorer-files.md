# Sealed scorer files, and processes for each scorer (K71)

**Problem.** Two reproductions changed scores under one digest. A scorer kept a URL of its model, the worker's copy was damaged, and 20 of 20 `block` became `clear`.
Two scorers had a class `Model` and loaded it on AWT's event queue, and a score of 900 became 100. Four earlier fixes had each closed one path:
[checksums at each lookup](../bugs/damaged-scorer-copy.md), and walks of the stack for [pools](../bugs/scorer-pool-threads.md), [delays](../bugs/scorer-delay-thread.md) and [shared threads](../bugs/scorer-shared-threads.md).

## Options

Only the chosen ones were built.

| Option | Outcome |
| --- | --- |
| A URL handler that verifies reads | It covers neither paths nor mappings |
| Read-only files in `/dev/shm` | Root can still write to them, and containers limit it to 64 MB |
| Pack each directory into one sealed jar | One descriptor for each entry, but `file:` URLs would become `jar:` URLs under an unchanged digest |
| A sealed memfd for each file, named by symbolic links | **Chosen.** The digest is computed from the sealed copy, once for each version instead of at each start of a process |
| Separate processes only for scorers whose class names collide | Resources, providers and system properties collide too, and the walks of the stack would stay |
| Processes for each scorer | **Chosen.** The system class loader has one delegate, and `ClassPathVerifier` and every walk of the stack are deleted |

The links are the only mutable part. Each process has its own, in memory, and halts if it looks up a name whose link has changed. Jars are opened without a link.

**Cost.** One copy of the files in memory for each worker and version, and two JVMs for each further scorer. `Path.toRealPath` fails on a resource.

**Test.** `ProcessSandboxTest` and `ScorerSystemClassLoaderTest`.

## A recall across a change of scorers (K75)

A new model moved 49 of 16,096 scans to `inspect`, and a recall reported no change, because it evaluates both rule versions with the active scorers.
Comparing with the earlier scorers would score every retained scan twice, which fits no deadline, and workers delete those scorers. So the recall refuses.
The catalog records the head version at each activation that follows a rule with `min_score`. Refusing without an override was rejected: the first ban after each activation could never be recalled.

**Test.** `ScorerActivationTest` and `ScorersIT.rollsOutNewCodeAndANewScorerWithoutMixingVersions`.
