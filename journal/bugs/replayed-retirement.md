# A retirement could be repeated after every keeper was emptied

**Found by** a tester of the core, by reading, and then shown by a test. A machine had been retired and enlisted again. After the cluster had lost its disks, the old request was delivered again, as from old media, and retired it once more.

**Cause.** The ground's answer names the last request that may have been done. Only a restart was checked against it.

**Fix.** A drain, retirement or enlistment up to that number is refused in the same words, unless the machine already has that duty.

**Cost.** One that was on its way during the loss must be asked for again.

**Test.** `TestARetirementFromBeforeEveryDiskWasLostIsNotRepeated`.
