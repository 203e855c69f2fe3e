# A second computer that was added later could not take over

**Found by** a tester of sites. It had no record and no release when the first died.

**Cause.** The first controller dials the second, at an address from its `node.yaml`, which was from before there was one.

**Fix.** A controller whose `node.yaml` lists only itself takes its standby's address from the charter. It starts again when that changes.

**Cost.** One restart of that node. Its apps run on.

**Test.** `TestASecondComputerThatIsAddedLaterCanTakeOver`.
