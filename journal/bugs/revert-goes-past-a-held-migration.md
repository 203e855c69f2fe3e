# A revert started old code on data that a held generation had migrated

**Found by** a tester of what runs and when, with no fault. The deploy after a failure with `onFailure: hold` failed too.

**Cause.** Only the newest generation's `onFailure` counted.

**Fix.** A deploy inherits the hold from an unproven generation that may have written data. The keepers store that with its version.

**Cost.** Such a deploy is not reverted unasked.

**Tests.** `TestADeployAfterAFailureThatIsLeftInPlaceRevertsToNoOlderCode`.
