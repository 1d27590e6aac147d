# The console kept failed and outdated pages

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Proposals and Audit stayed failed after an outage | Only three pages were polled | Any page whose load had a transient error is loaded again |
| A proposal kept its old state | The same | The list is polled. The selected proposal is loaded again only if its state has changed, so a preview stays |
| A refusal appeared off screen | The banner was at the top of the page | It is sticky |
| A double click started two recall jobs | Each click submitted the form | The second click of a double click does not submit |
| No column tied a verdict to its scan | | Both tables show the scan's id |
| A gap said to search from a later time | The form had no `from` | It has one |

**Tests.** `ConsoleIT`, `ConsoleRecallsIT` and `ApprovalIT`.
