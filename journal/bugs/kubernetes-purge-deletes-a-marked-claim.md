# A purge deleted claims that were marked to be kept

**Found by** a tester of clients and connectors.

**How it showed.** One was an install hook that a later release had marked. The other was of a set with `whenDeleted: Delete`.

**Cause.** The mark never reached the live hook, and a purge left all of a set's claims to its policy.

**Fix.** `markToKeep` copies the mark once the version is ready, and `pinKeptClaims` takes a marked claim out of the policy's reach.

**Cost.** None.

**Test.** `TestWhatChartsDo`: `marked`.
