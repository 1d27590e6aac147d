# Rules were omitted or disabled without an error

**Found by** an independent tester (a model) (K98, once each). Two ditto marks made the rows between them one note. `N/A` as a party disabled a keyword. `#,##0,` displayed 5 and imported 5000. A long list lost items that a shadow rule had.

**Cause.** Each is valid input under the format's own rules, and the check of long lists compared items instead of bans.

**Fix.** A cell that encloses a row with an action is refused. So is a new placeholder that is a field's only item beside another condition, from any interface. A scaled number is refused. A long list's items count as kept elsewhere only if the ban is covered.

**Tests.** `RuleFileTest.rejectsRowsBetweenTwoStrayQuotes`, `NewItemsTest.refusesAPlaceholderThatWouldDisableAnotherCondition`, `RuleWorkbookTest` and `ChangeResolverTest.longListLosesItemsThatOnlyAShadowOrMilderRuleKeeps`.

**Cost.** A rule for the shipper `N/A` needs `N/A.`. An export whose note encloses a row must be repaired before it imports.
