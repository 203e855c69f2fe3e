# The last good release was not kept up behind a stuck upgrade

**Found by** the tester of the core, on real processes. No machine had an upgrade's labels. When the app's machine died, it stayed down beside idle ones, and a scheduled job missed every run. Tests for the fix showed two more. A service was stopped for a scheduled job that no machine could take. And if the one machine that fitted was stuck, an old instance elsewhere was not restarted after a crash, which the tester then also found during an ordinary trial on other machines.

**Cause.** Only a rollout that waited for its hook or for the crew healed the last good version, and only if that was a service. Others restored it only on machines that were chosen for the new one.

**Fix.** A rollout with no machine heals too, and the last good job goes on by its schedule, under the new generation's number. While a version is unproven, the last good one is also kept up on machines that only it fits.

A tester found that this fix let an old job run again under `onFailure: hold`, on data that an earlier held failure had migrated. Under hold it now runs only if no later version can have written.

That tester found two more that it brought in. A replica that had long been replaced was started when it returned during a trial, and the live one stopped, so one is now kept only while too few are healthy. And healing stopped what served although the last good release had no machine, so with too few it now stops only what is drained.

An older fault that it found: a machine that asked to restart an earlier release was given the last good one, even without its labels. It must now fit (`TestNoMachineIsGivenTheLastGoodReleaseWithoutItsLabels`).

**Cost.** A run that has begun delays the upgrade if a machine then turns up. A scheduled job still misses its runs while the machine that was chosen for its upgrade cannot get the release.

## Under `onFailure: hold`, a service was still not healed
A later tester of the core found that, on real processes, behind an upgrade of which nothing had ever run. Nothing recorded whether it had: a machine that tried it may have died with the leader.

The record now marks such a generation as untried. Its machines fetch first, and the mark is cleared in the log before any is told to run it. Until then, or until its hook is claimed, the last good release is healed, provided that the generation before had settled without a held failure, or was untried too. A lost log counts as tried.

As first landed, an empty list of held versions was proof enough before a hook. A tester showed that a record of 7496711 has no such list, so old code started on migrated data. Only the mark counts now.

The tester of that mend found that a stuck generation with the default `onFailure` then kept a later one under hold from healing, since only hold set the mark. Any generation with a hook now sets it, which costs no log entry. **Open:** one with neither a hook nor hold still counts as tried, since the mark would give every ordinary upgrade a fetch and a log entry first (`TestKnownBugUnderHoldAnEarlierUpgradeWithNoHookStopsHealingThoughItNeverRan`).

**Cost.** Under hold, one more log entry for an upgrade with no hook, and one field in the record, which 7496711 drops.

## Healing moved an app during an agent's restart
The same tester restarted an agent for three seconds during a long hook. The app was started on another machine at once, and stopped beside the data that was being migrated. Healing counted its 130 s from the rollout's last progress. It now also waits that long for a machine that may have an instance.

**Tests.** `cluster/heal_test.go`.
