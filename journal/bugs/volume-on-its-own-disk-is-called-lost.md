# Data on a volume's own disk was reported lost after a reinstall

**Found by** a tester of containers and Kubernetes.

**How it showed.** `data-lost` said that the data was being restored. It was whole, and the replica waited for a person.

**Cause.** Only the data directory had a copy of the tags.

**Fix.** So has each volume that is on another mount.

**Cost.** None.

**Test.** `TestAVolumesDiskBringsItsTagsBack`.
