# `ForcedReplanIT` failed on a busy machine

**Found by** a full test run at a load average of 90. The reference queries under `static` had one replan, and the test required none.

**Wrong guesses.** That the new probes of `static` had repeated a task, or that a worker had rejected one.

**Cause.** A policy supplies only the rules for tasks. Every policy also revises the physical plan, so `static` can move the scoring from the join workers to the intake nodes.
Beside 12 busy loops on four cores, 2 of 120 reference queries did so, with the trigger `load`, and none had another trigger. The failed run did not record its trigger.

**Fix.** The test was wrong. It now computes each row's score, rule ids and verdict from the specification, and compares the reference with those, so the reference's own revisions do not matter.
That is stricter, because an error that all policies share used to pass. Freezing the plans of `static` instead would have changed a baseline whose figures are published.
