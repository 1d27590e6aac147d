# Spooled scans waited until they expired (K109)

**Found by** an independent tester (a model).

**How it showed.** An analyst's gateway took a controller's files and could not send them. A gateway that started before its predecessor had exited never saw its files. 8 MiB for a group without a quorum blocked all other stations.

**Cause.** Files were adopted once, at the start, by address alone. All stations shared one budget, which a resend holds for 60 s.

**Fix.** `SpoolAdopter` looks every second. It takes another token's files only after an empty store has succeeded. Stations whose last resend failed have a budget of their own, and each station can always run one resend of up to 128 KiB. Repeated failures are logged.

**Test.** `ScanSpoolTest.leavesTheFilesOfAnotherTokenUnlessItsOwnCanStore`, `adoptsTheFilesOfAGatewayThatStopsLater` and `resendsOtherStationsWhileOneHoldsTheWholeBudget`.
