# A first install made the ground delete another app's running release

**Showed** to a tester of large releases, with no fault. After one app's first install, the leader collected most chunks of a release that another app ran. A patch from that release could also fail to apply.

**Cause.** To forecast a first install, `takeSample` reads a sample of each release that might be related. It filtered the list of chunks in place. That list was the store's one shared copy of the manifest, by which collection decides what is in use.

**Fix.** The sample is taken from a copy.

**Test.** `TestSamplingLeavesAReleasesManifestAsItWas`.
