# Memory grows with a release's count of files

`TestTheLargestReleasesManifestsFitAControllersMemory` showed it: two releases at the limit of 2,000,000 files take 875 MB, where a controller is meant to need 512. A node with too little memory is killed, which costs time and no data.

**Cause.** Measured at a fortieth of that size and scaled up, each manifest takes 313 MB, of which 122 are its entries' structs, and the store's index of their chunks takes 249 MB. An encoded manifest takes 82 MB.

**What was weighed.** None of these was built.
- Smaller entries. With no structs at all, the two manifests and the index would still take 631 MB.
- Keeping manifests encoded, and decoding as they are read. That would give about 413 MB before any offsets. But nine packages take a manifest's entries as a slice, and damage reports and patches find chunks by position, so it means rewriting what installs, checks and patches every release. A mistake there gives wrong files, which is worse than this bug.
- A lower limit. Release 7496711 accepts such releases, and what it stored must open.

**Fix.** Memory still grows, but such a release is refused at submission. Each node of a cluster works out how many files its memory or control group bears, from the peaks in [large-releases.md](../large-releases.md), and a report carries the least. It is left out where that is the full 2,000,000, so most reports are no larger. One lower limit for all would have refused what large clusters run today, and still killed a node with 256 MB.

At first only the leader's own memory stood for the controllers'. Now each gives its bound in its keeper's packets, which standbys send too, unlike Raft's. The bound outlasts the session: otherwise a report made while the small controller restarts would lift it until the next contact.

**What stays.** The ground checks its own memory only once it has the manifest, so the upload of one far past its bound may still exhaust it. A controller that has been down since before the leader's process began is not counted. A cluster that has not reported yet, or runs 25c844c, has no bound.
