# Two alerts had the wrong metrics (K146)

**Found by** an independent tester (a model).

**How it showed.** Screens that a gateway rejected were in no metric. After a forced recovery, `ShuntCatalogHistoryLong` fired for good.

**Cause.** A gateway recorded no outcomes. The alert took the newest version's number for the count, but a recovery continues above the time in milliseconds.

**Fix.** `shunt_gateway_queries_total` with `ShuntGatewayScreensRejected`, and `shunt_catalog_versions`.
The first attempt only counted: a gateway's `/metrics` passed on a coordinator's, so the tester's script still failed. It now adds its own, also when no coordinator answers.

**Test.** `GatewayOutcomesTest`, the alerts' test file, and an assertion in `PinTest`.

**Cost.** The new alert needs a scrape of each gateway.
