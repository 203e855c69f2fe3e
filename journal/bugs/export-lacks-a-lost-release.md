# An export left out a release that the cluster had lost

**Found by** a tester who worked as an operator, on real processes. With no link, the controllers and an app's machine got empty disks, and other keepers remembered its generation. The report was carried back, and each export then had no release, so the app stayed down. A link mended it in seconds.

**Cause.** An export took only the releases of generations that had not settled. The links also go by what a report holds, and calls damaged.

**Fix.** An export also has the release that a report names as current and does not hold, and any other of the app's that it calls damaged, if the ground still keeps them.

**Cost.** A damaged release is carried whole, where a link sends only the missing chunks.

**Test.** `TestAnExportHasWhatTheClusterHasLostOfASettledGeneration`.
