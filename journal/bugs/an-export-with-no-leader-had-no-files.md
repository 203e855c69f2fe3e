# An export with no leader had none of the waiting files

**Showed** to a tester of sites. Both it and the import exited with 0.

**Cause.** Only a leader listed crates, and no answer was taken for none.

**Fix.** If no leader serves any, the first controller that has some does, and signs their waybill itself.

**Cost.** It may repeat crates that are home. A crate that only another survivor has is still left out.

**Test.** `TestAControllerWithNoLeaderExportsTheFilesThatWait`.
