# A crashed app with whole files stayed down, for one flipped bit in its manifest

**Found** by the tester of [the single reading](../spare-trees.md), within half an hour, on a site of one computer that was out of contact.

**Cause.** The check before a restart had compared the tree with a sum in memory. It now compared it with the release's manifest, which is read from disk again once it has left memory. That had one copy.

**Fix.** A depot keeps a second copy of the manifest of each release that it has laid out, and mends the first from it. So the app also comes back after a reboot, as it did not in 4.0.

**Cost.** About 100 bytes a file, and a hash of those at each check. Keeping each manifest in memory would have passed a small machine's 128 MiB, and a second sum of the tree is the reading that had been saved. Damage to both copies still keeps the app down until a repair.

**Test.** `TestAWholeTreePassesItsCheckThoughTheOnlyManifestIsDamaged`.
