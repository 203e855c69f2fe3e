# `onFailure: hold` started the wrong release, or none

**Found by** the tester of the core, on real processes, in plain use.

| Seen | Cause | Fix |
|---|---|---|
| A held release crashed while the next generation's hook ran, and the last good one started in its place, on migrated data | The setting was read from the version that may start, and there is none until the hook is over | It is read from the generation that has begun |
| With no good release, a release whose hook had failed started in place of a crashing one | A held failure's version may start, and was offered to any machine that asked for another | It starts only where it had been put |
| After a second held failure, the release that the first had left serving was never restarted | Only the generation's own version and the last good one could start | The keepers list the versions that were held or displaced since the last success, revert or removal. Under hold, each restarts where it already is |
| A machine whose replica had long been replaced came back to a held failure, and started the old release as an extra one | Every machine was left with what it had | One that returns is stopped if the others fill `replicas`. They must be proven, unless it has stopped and was away for longer than a reboot. A home is never stopped, nor an instance that the others' version would have moved |

A tester of that last fix found that it stopped the only good instance for a broken one, after an agent's restart or a reboot. The rule is now the narrower one above. Where the leader cannot tell how long a machine was away, the extra instance runs on.

A tester's lead, which tests then showed, was that it stopped nothing where no release had been good. Nor did it stop a replica of the failed release itself, if that had been replaced during the rollout. The same rule now covers both. The failed release's instance stops only if another of that release is there, and those that it was moving away from do not count. A tester of that found that an old instance's return stopped a failed one that had never been away. Older instances now count against it only if its machine went silent in the trial. That first counted only machines that went silent before the release's proof, and the next tester saw one that went later return as a fourth of three. A machine that was given up now counts too, unless its instance has failed.

Another found that an earlier held release's crash hid why the next generation had failed. Status now gives both. A tester of the ground found that it named the last good release after a held hook, though only a displaced one was serving. It now names that one, if it has the most healthy instances.

**Cost.** Up to 32 short IDs in an app's record and value. A version from before those, or one held under 7496711, is not restarted.

**Tests.** `cluster/held_test.go`.

**Checked** by a second reader. The test of a failure with the same release had been changed from a return after a minute to one at once, and a rule that served only the second passed. It now has both.
