# `onFailure: hold` started old code, and a release whose hook had failed

**Found by** the tester of the core, on real processes, in plain use.

| Seen | Cause | Fix |
|---|---|---|
| A held release crashed while the next generation's hook ran, and the last good one started in its place, on migrated data | The setting was read from the version that may start, and there is none until the hook is over | It is read from the generation that has begun |
| With no good release, a release whose hook had failed started in place of a crashing one | A held failure's version may start, and was offered to any machine that asked for another | It starts only where it had been put |

**Cost.** An instance of an earlier held failure that exits stays down until a later generation reaches it.

**Tests.** `cluster/held_test.go`.
