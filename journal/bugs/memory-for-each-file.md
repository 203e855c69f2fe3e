# Memory grows with a release's count of files

**It is open,** and `TestTheLargestReleasesManifestsFitAControllersMemory` shows it: two releases at the limit of 2,000,000 files take 875 MB, where a controller is meant to need 512. A node with too little memory is killed, which costs time and no data.

**Cause.** Measured at a fortieth of that size and scaled up, each manifest takes 313 MB, of which 122 are its entries' structs, and the store's index of their chunks takes 249 MB. An encoded manifest takes 82 MB.

**What was weighed.** None of these was built.
- Smaller entries. With no structs at all, the two manifests and the index would still take 631 MB.
- Keeping manifests encoded, and decoding as they are read. That would give about 413 MB before any offsets. But nine packages take a manifest's entries as a slice, and damage reports and patches find chunks by position, so it means rewriting what installs, checks and patches every release. A mistake there gives wrong files, which is worse than this bug.
- A lower limit. Release 7496711 accepts such releases, and what it stored must open.
