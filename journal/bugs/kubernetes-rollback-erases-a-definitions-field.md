# Going back to an older definition erased a field from the crew's objects

**Found by** a tester of clients and connectors.

**How it showed.** A rollback applied the older schema, and the object's next write lost the newer field for good.

**Cause.** `keepOneWayChanges` kept stored versions, but not their fields.

**Fix.** `KeepFields` gives any manifest the fields that only the live schema has, untyped.

**Cost.** Dropping a field takes `lodestar/take-fields`.

**Test.** `TestWhatChartsDo`: `schema`.
