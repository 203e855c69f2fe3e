# A file that was put in last passed for an older one

**Showed** to a tester of the core. It had the earlier date, as after `mv`, so `keep: 1` deleted it. And an old dump in a backup of the machine passed for the newest once that was put back.

**Cause.** A folder was sorted by dates of modification. Crates were dated by change times, which a copy renews.

**Fix.** Both go by the change time, but by none later than the folder's last entry, which a backup keeps. The same tester broke that with hard links, whose removal renews a change time, and with a second file. So the agent remembers the date that it first found.

**Cost.** After a restart of the agent, a waiting file that was touched can still pass for newer than all but the last.

**Test.** `TestFilesAreOrderedByWhenTheyCameWhateverElseTouchesThem`.
