# An urgent rollback of 7 kB lost a window for want of a spare copy

**Showed** in the run at full size, and the same in the simulator. Its patch had left in a trunk contact that failed unheard. The other relay's trunk had time for it, and the rollback was 376 minutes late.

**Cause.** The booking counted on a crosslink to bring it, and the far relay said otherwise only when it was too late. A spare copy went only behind all booked work on a calm day, and only into free cache. It also had the odds of the first job that wanted the patch, which was for a cluster that was in no hurry.

**Fix.** To a far relay, the spare copies of small urgent jobs go first, within a hundredth of the relay and of the contact. Only jobs that may lose a window give the odds. That pair is now 19 minutes late at most.

**What failed.** Sending them first, but at the first job's odds, changed nothing. Larger patches' copies still have those odds.

**Cost.** That hundredth, at most, in each booking.

**Test.** `TestASmallUrgentPatchIsCopiedToAFarRelayOnACalmDay`.
