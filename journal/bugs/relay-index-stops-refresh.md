# A change of the coordinators ended the periodic pins of others

**Found by** an independent tester (a model), before the release.

**How it showed.** With 67 coordinators, one was removed while relays were late. Up to 9 of 41 children then answered a valid new token with 503 until their restart, and stayed ready with the catalog paused.

**Cause.** A relay's reply confirmed the new topology, which replaced the child's relays. The child then stored the sender's index, -1, and its next round threw. In `CatalogClient.refresh`, that skipped the scheduling of the next refresh.

**Fix.** A child moves only to a sender that is still its relay. The refresh schedules its successor first.

**Test.** `PinRelayTest.keepsPinningAfterAFailoverThatChangesItsRelays`.
