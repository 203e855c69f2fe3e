# A staged deploy's leave let a late purge into a freeze

**Found** by the tester of [the fix for late generations](late-generation-acts-in-a-freeze.md).

**Showed.** A purge waited for a machine that returned in a freeze. It deleted the data then, because a deploy with `--break-freeze` was staged for eight hours later.

**Cause.** A generation that has begun took leave from any that waited behind it. One that has yet to begin takes it only from one that is due.

**Fix.** The later generation must be due, and not paused, here too. It had no tester.

**Test.** `TestAStagedDeployThatMayBreakAFreezeLetsNoLatePurgeIntoIt`.
