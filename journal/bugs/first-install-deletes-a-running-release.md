# A first install made the ground delete another app's running release

**Showed** to a tester of large releases, with no fault. After one app's first install, the leader collected most chunks of a release that another app ran. A patch from that release could also fail to apply.

**Cause.** To forecast a first install, `takeSample` reads a sample of each release that might be related. It filtered the list of chunks in place. That list was the store's one shared copy of the manifest, by which collection decides what is in use.

**Fix.** `AddNew` returns a list of the caller's own. For the whole kind, a sweep verifies each manifest against its id after marking by it, and frees nothing if one has changed; that one is then read afresh. A commit verifies it too. In tests, each use of the shared copy does. The ledger shares its decoded generations in the same way, so its fixture compares them with what is stored, before each command.

**A ground that 4.0 has harmed** finds the missing chunks in the audit at its start, and copies them from another replica. If none has them, `release-gone` now names the release, and a deploy uploads it again. A site refuses a patch that was made from a harmed manifest, and is sent another. Backups and mirrors check a manifest's hash, so they took none that was harmed. Each of these but the last was replayed on real processes, from 4.0 to this release.

**Cost.** A sweep hashes each manifest once more, and a forecast copies the lists of chunks that it samples.

**Tests.** `TestSamplingLeavesAReleasesManifestAsItWas`, `TestAManifestThatACallerHasChangedFreesNothingAndIsReadAfresh`, `TestAManifestThatACallerHasChangedIsNotCommitted` and `TestAnAlertNamesAReleaseThatNoReplicaHas`.
