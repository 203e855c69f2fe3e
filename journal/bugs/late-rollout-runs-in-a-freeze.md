# An upgrade that could do nothing before a freeze ran its migration inside it

**Who found it.** A tester of the core, on real processes: `upgrade-that-could-not-start-keeps-out-of-a-freeze`.

**How it showed.** A stateful app's machine was off. A deploy began ten minutes before a freeze, and was stuck. The machine returned in the freeze, and the hook ran and the app was replaced. Windows, first installs and a crew's hold did the like.

**Cause.** The calendar was asked only when a generation began.

**Fix.** While a deploy has claimed no hook and given no machine its version, its plan asks again, and the last good release is healed meanwhile. The record notes which generation that goes for, since its intent is gone. For the first 130 s it need not end in time, so that a fetch costs no window. Rollbacks, groups, Files, Lodestar's own upgrade and what repeats after a loss go on as before. A required generation also goes on if one that breaks the freeze waits behind it.

**What it costs.** One stored field. `rollout break-freeze` does nothing for a generation that has begun, so ending the wait takes a new deploy, as status says. If 4.0 stores the record again, the generation goes on as it did there.

**Test.** `TestAGenerationThatCouldDoNothingInTimeWaitsForTheCalendarAgain`.

**Files did the same** (`held-files-restart-no-user-in-a-freeze`). Their generation counted as begun while the crew held their user, who was then restarted in the freeze. A settled service now asks the calendar, with its own window, before it is bound to them. Test: `TestFilesThatWaitedForAHoldRestartNoUserInAFreeze`.

**A tester of that fix found two more.** An upgrade of a release on probation never counted as untouched, and Files were bound at once to a user whose machine was off. Tests: `TestAnUpgradeInAProbationWaitsForTheCalendarAgainToo`, `TestFilesReachNoUserWhoseMachineReturnsInAFreeze`. A rollback that had begun still goes on in the freeze (`late-rollback-keeps-out-of-a-freeze`), since to wait would keep the bad release for all of it. So does a removal.
