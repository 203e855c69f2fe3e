# An image whose index says x86_64 no longer ran

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** It was saved, and failed on the machine. It ran under 4.0.

**Cause.** `addListed` had begun to take the index's word, letter for letter.

**Fix.** It maps the spellings of uname and Debian.

**Cost.** None.

**Tests.** `TestTheIndexSaysWhichProcessorABuildIsFor`.
