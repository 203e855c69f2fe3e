# A replica started empty when its new image moved the VOLUME

**Found by** a tester of containers and Kubernetes.

**How it showed.** The image declared `/var/lib/db` in place of `/var/lib/db/data`, and the replica served with no rows.

**Cause.** Only the volumes that the image declares were mounted.

**Fix.** A kept volume is mounted at its path wherever that hides no file. A new one within a kept one becomes that part of it.

**Cost.** A volume that an image drops, and fills with files of its own, is still not mounted.

**Test.** `TestAFileStaysAtItsPathWhereverTheNextImagesVolumeIs`.
