# The safeguard against a drill kept a moved ground's old addresses

**Found by** a tester, as a lead from reading. A drill on the computers that the ground had left would have counted as the real ground.

**Cause.** Only a `fleet apply` that changed something recorded the addresses. With radios the charter has none, so a move changed nothing, and a ledger from 7496711 had no addresses at all. A drill could also export notices in its higher epoch.

**Fix.** A leader whose fleet is confirmed records its addresses when they differ. A drill refuses `export`.

**Cost.** One audit entry, by `ground`, for each move.

**Tests.** `restored_test.go` in `ground`.
