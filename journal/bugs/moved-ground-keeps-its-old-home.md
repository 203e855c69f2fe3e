# The safeguard against a drill kept a moved ground's old addresses

**Found by** a tester, as a lead from reading. A drill on the computers that the ground had left would have counted as the real ground.

**Cause.** Only a `fleet apply` that changed something recorded the addresses. With radios the charter has none, so a move changed nothing, and a ledger from 7496711 had no addresses at all. A drill could also export notices in its higher epoch.

**Fix.** A leader whose fleet is confirmed records its addresses when they differ. A drill refuses `export`.

**Cost.** One audit entry, by `ground`, for each move.

**Tests.** `restored_test.go` in `ground`.

## A ground that moved after a vouching was taken for a drill

**Found by** a tester, as a lead from reading. A vouching needs no `fleet apply` after it. If such a ground later moved with its disks, it sent nothing until `fleet apply --move-ground`.

**Cause.** The addresses were compared at each start until the fleet was next applied, though the vouching had been made at home.

**Fix.** A vouching names the replicas' addresses, and the ledger notes whether they were the ground's own. If so, it follows a move as usual.

**Cost.** One remark in the vouching and one in the ledger. A replica on 7496711 drops them, and a ledger that it last wrote behaves as before.

**Test.** `TestAGroundThatWasVouchedForAtHomeCanMoveWithItsDisks`.
