# A hook gave an app's new data directory back to root

**Showed as** `TestInstancesOutliveTheAgentAndAreAdopted` waiting for ever for an instance, once in a rehearsal. Its earlier failures, put down to [shared IDs](tests-share-instance-ids.md), may have been this too.

**Cause.** A hook and an app's first instance started together. The instance made the data directory and had yet to give it to the app's user when the hook looked, took root for its lender, and returned the directory to root as it ended. The running instance could then not enter it.

**Fix.** One start of an app at a time settles whose its data is.

**Cost.** A start waits while another of the same app changes the data's owner.

**Test.** `TestAHookDoesNotReturnNewDataToRoot` holds a first start half done while a hook begins. With pauses put in by hand after the `mkdir` and before the hook's look, the adoption test failed in the same line twice of twice without the lock, and passed four times of four with it.
