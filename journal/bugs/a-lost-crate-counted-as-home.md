# A crate that a partial restore had left out counted as home

**Showed** to a tester of the ground's durability. Its cluster got a receipt, and deleted the only copy. No file of its box could be listed.

**Cause.** Both went by the ledger's record alone.

**Fix.** A receipt needs the bytes too, so the crate is sent again. A listing names a crate that no replica has, and goes on.

**Cost.** A new leader's receipts wait until it has copied those crates.

**Test.** `TestACrateThatNoReplicaHasGetsNoReceiptAndIsListedAsLost`.
