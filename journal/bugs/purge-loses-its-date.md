# After a lost disk, a purge hid later dumps, or no longer hid earlier ones

**Showed** to a tester of the core, on a site with one controller. The first came from the fix that dates purges: the replica started empty beside a good dump.

**Cause.** Only the keepers had the date, and a purge that was sent again was dated anew.

**Fix.** The ground gives back the time of the last purge that it saw end. A purge that may have run before a loss gets no new date.

**Cost.** If the ground has not heard of that purge, a dump from before it can be loaded from another app's box.

**Test.** `TestAPurgeKeepsItsDateThroughALossOfEveryDisk`.
