# After a restore, the ground went by what a cluster held at the backup

**Showed** to the tester of operators' work, on real processes. A third app was accepted at 11 MB of a quota of 10, since the other two had been deployed after the backup.
And an export left out a release that the cluster had deleted since.

**Cause.** The quota summed only the releases in the ledger, and a report names the others without their sizes. A vouching cleared each report, but not the marks that it had left on the releases.

**Fix.** A cluster that has heard of a restore reports the bytes that it stores. While it holds a release that the ledger does not know, what the ledger cannot account for counts against the quota.
Until the first report, an export has the release of every generation that has no outcome.

**A bug of that fix.** A tester of the fixes found that an app which had moved on by small changes counted three times, so that every deploy was refused. The ground cannot know what its lost releases share
with the ones that it has. It now takes them to share everything. If they share nothing, the cluster can exceed its quota by one release while it receives the next.

**Cost.** About 7 bytes in each report, for good, once a ground has been restored. Those bytes include a patch that is being applied, so the quota can briefly be too strict. Before the first report
the lost releases still count as nothing: nobody at the ground knows of them. The same holds for a cluster at 7496711.

**Tests.** `ledger/restored_test.go`, `TestBytesCountsEachChunkOnceUntilItIsCollected`. `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota` shows what is left.

**Why that stays.** In each of its cases, the ground has the same records for a cluster where the deploy fits and for one where it does not. Before the first report, and from 7496711, it has no size of what was lost. After a report it has the size, but which chunks the next release shares with the lost one only the cluster knows. Any rule must then refuse what fits, accept what does not, or wait for a round trip. Refusing was tried, as above, and stopped every deploy just when a fleet was being mended.
