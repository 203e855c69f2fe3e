# A backup or a restore lost what it had

**A partial backup replaced the whole one** (`partial-backup-spares-the-whole-one`). The file was renamed before the count of lacking releases was looked at, and that count was asked for before the backup began. The replica now lists the releases with the state, fetches those that it lacks, and writes the number still missing into the file's label. A partial backup takes a name of its own. `backup` also begins again with another replica when one fails. Tests: `TestOnlyAWholeBackupReplacesAFile`, `TestABackupPassesOverReplicasThatFail`, `TestABackupFetchesTheReleasesThatItCanAndCountsTheRest`.

**Partial backups piled up.** A review found that a ground which lacks a release for good wrote one more file at each backup, until the disk was full. The label now names what is lacking, and a partial backup replaces the first earlier one that has none of that. A ground on 7496711 names nothing, so its files still add up. Test: `TestAPartialBackupReplacesOnlyOneThatHasNothingThatItLacks`.

**A restored replica copied two new ones** (`restore-is-not-lost-to-new-replicas`). A backup holds no lineage, so it counted as an empty disk. It now waits, unless the group's log has come at least as far, and the vouch takes the backup. Replicas that have never run no longer count as holders, and two of them cannot be vouched for while the third is away. Tests: `TestABackupIsNotGivenUpForReplicasThatWereMadeAnew`, `TestTwoReplicasThatHaveNeverRunCannotBeVouchedFor`.

**A number was used twice** (`restore-after-a-vouch-reuses-no-number`). Each vouch added a million, which put the counter eleven days ahead of the clock that was to keep restores apart. The epoch is now a million for each second, so the clock passes any number of jumps. Only the proposer changed, so replicas of both versions agree. Cost: numbers after a vouch have 16 digits, not 10. Tests: `TestARestorePassesEveryNumberHoweverManyVouchingsItsBackupMissed`, `TestNumbersAfterAVouchingBeginAtTheClocksEpoch`.

A clock that has gone back can still give a number twice, to a cluster that has not reported since the restore. Nothing on the ground then knows better. The first report raises the counter; see [a restore under an earlier clock](restore-under-an-earlier-clock.md).
