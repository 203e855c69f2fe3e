# A piece that was lost with its leader waited up to an hour

**Showed as** `scale/lost-piece-outlives-a-change-of-leader`. A trunk was down for 30 s, the ground's leader changed meanwhile, and an urgent deploy ran 29.5 minutes late.

**Cause.** A new leader inherits the pieces that the last had under way. No link repairs those and no signal settles them, so they waited for an inventory. A neighbour that has received nothing has no news, and sends its next at the hour.

**Fix.** On a near link they are sent again after a minute, or five behind a gateway. The case now runs 1.0 minutes late.

**What failed.** A patience of 20 s alone, as in the prototype, also repeats pieces that did arrive: followers are not told of signals, and a cluster's inventory may wait ten minutes. With a 400 MB release on a link of 10 Mbit/s, one of four changes of leader repeated 11 MB. So a neighbour that meets a new sender now hurries the news that it has, and the patience covers its budget for status. None of the four then repeats anything. One with no news sends nothing, so a takeover brings no flood of inventories.

**Cost.** A neighbour that runs 3.1 does not hurry, and may be sent again what it has received since its last inventory. Far links still wait for the inventory.

**Tests.** `TestPiecesThatAreLostWithALeaderWaitForNoInventory`, `TestANewLeaderRepeatsNoPieceThatHasArrived`.
