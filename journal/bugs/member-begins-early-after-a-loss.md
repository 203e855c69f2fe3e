# After a loss, one app of a group began before the others had arrived

**Found by** reading the limits, and reproduced on the simulated site.

**Cause.** A generation at the floor was excused from its group altogether, since its app is down while it waits.

**Fix.** It waits until each other member, or a later generation of that app, is on the cluster or has begun. It does not wait for a pause, or for a failure to be mended, which may never end.

**Cost.** After a loss of all disks, the app stays down until its group has arrived.

**Tests.** `TestAfterALossAMemberStillWaitsForItsGroupToArrive`.
