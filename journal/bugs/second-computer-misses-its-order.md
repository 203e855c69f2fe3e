# A second computer that had restarted never copied the crates that it missed

**Found by** a tester of the core. With no link the box took no further file. With one, the site had a single copy of its newest dump.

**Cause.** The controller ordered the copy as soon as there was a session, and only once. A machine drops orders until it has read its own crates.

**Fix.** The controller waits until the machine has said what it holds.

**Cost.** None.

**Tests.** `TestASecondComputerThatRestartsCopiesWhatItMissed`.
