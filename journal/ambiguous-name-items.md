# Why `Anna Ek` and `Ltd/UK` still match too much

An independent tester (a model) found this kind. Each item has the same structure as one that must match, so no rule on structure separates them. Nothing below was built.

| Flags too much | Must match | Both are |
| --- | --- | --- |
| `Anna Ek`, on `Anna Smith` | `Velmatek eK`, on `Velmatek Trading` | One word and the German form e.K. Lists in upper case have `ANNA EK` and `VELMATEK EK` |
| `Quorvane Metals Ltd/UK`, on `Norte UK Ltd` | `Quorvane Alloys Ltd/QA`, on `QA Trading Ltd` | A name, a form, a slash and a country code, which in the second is the firm's initials |

Dropping the form, requiring its periods or ignoring country codes would each clear the second column. A list of given names would clear a firm named `NORA EK`.
Only the rule's author knows which is meant, so the doubt is resolved by matching. `SpellingsTest.knownIssueMatchesAnUnrelatedName` shows both.
