# One flipped bit lost all the files of a crate, unsaid

**Found by** a tester of users' data. On a site of one computer, none of 50 files came home. On one of two, damage to the second copy was never found.

**Cause.** A damaged crate left the stock, and only the stock was sent or reported. No machine's store was scrubbed.

**Fix.** If no node in reach has a sound copy, the controller packs the sound files anew, and records a loss that names the box. The damaged crate stays, in case it can be read later. A machine scrubs its crates.

**Cost.** If the damage is in a crate's manifest, label or index, its files cannot be named, and only the alert is left.

**Tests.** `TestTheSoundFilesOfADamagedCrateStillWaitAndTheOtherIsNamed`, `TestASalvageKeepsEverySoundFile`, `TestAMachineFindsDamageInACrateThatNobodyReads`.
