# A second copy that did not arrive was never made again

**Found by** the drawn test of outboxes, in the simulator only. A lone controller's machine got a new disk, one waiting file kept a single copy, and the next lost disk took that.

**Cause.** A machine ended an order to fetch a crate when the fetch did, and the leader gives each order once. The simulated depot collected the copy before the machine had listed it, as a depot may. The real one keeps it that long, unless it is damaged meanwhile.

**Fix.** The order stands until the machine has read the copy's label.

**Cost.** None.

**Tests.** `TestDrawnHistoriesLoseNoFileAndRestoreTheNewest`.
