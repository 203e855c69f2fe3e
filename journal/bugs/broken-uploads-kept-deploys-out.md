# A broken-off upload kept other deploys out

**How it showed.** On disks of 600 MB, an upload was killed after 180 MB. A routine deploy of 200 MB was then put off for six hours, and no command freed the room.

**Cause.** [Unfinished uploads are kept](../very-large-releases.md) so that they can resume, and counted against a replica's room like any release.

**What failed first.** Dropping their manifests when a deploy lacked room freed nothing. Each upload's lease spared its chunks for another half hour, and so did the lease that a replica takes as it starts.

**Fix.** Before a deploy is put off, all three replicas end the uploads that have had no request for two seconds, and sweep. Only then is the room judged. The deploy's own releases are spared, so it still resumes. An upload that would take the reserve does the same on its replica, which covers urgent deploys. A dry run frees them too.

**Tests.** `TestUploadsThatBrokeOffGiveWayOnEveryReplicaButToTheirOwnRelease` and `TestAnUploadThatBrokeOffKeepsNoDeployOut`. The case above passes on real processes, also with every replica restarted between.
