# The console claimed a revert, gave no cause of a doubt, dropped an image's notes, and sent its hotfix whole

**Showed** to a tester of the console, with no fault.

**Cause.** It took any failure with another release for a revert, and had no words for data that is `left`. Only the command inspected a release for notes. The archive of a hotfix was never inflated.

**Fix.** It says that the cluster has turned back once all replicas have. A trial has `notes`. Both archives are chosen by one function.

**Cost.** None.

**Test.** `TestConsoleClaimsNoRevertOfAFailureThatIsHeld`, `TestEveryKindOfDoubtHasItsWords`, `TestConsoleNotesAnImagesVolumeAndInflatesItsHotfix`.
