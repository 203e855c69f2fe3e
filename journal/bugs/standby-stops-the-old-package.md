# Adding a standby stopped the nodes whose package was 7496711

**Found** by the fourth tester of the operator's work (find 5), on real processes. The cluster had been upgraded over its links and raised. With the new `node.yaml`, no controller or agent started.

**Cause.** The installed program reads that file before it hands over, and refuses a fourth address.

**Fix.** `init` refuses a first standby for a cluster of a fleet that 7496711 set up, and writes nothing, until `--new-package` says that the package has been replaced. Only a person knows that. The standbys were not hidden from the old program in another file: a wiped controller would run it, and know nothing of who has taken its place.

**Cost.** One option and one upgrade step. A cluster that joined such a fleet later is asked too. If every site has a radio, the charter has no addresses, and each `init` asks again.

**Test.** `TestInitGivesNoStandbyToAClusterThatMayHaveTheReleasedPackage`.
