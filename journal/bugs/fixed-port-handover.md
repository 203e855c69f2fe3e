# A fixed port did not pass from one app to the next

**Showed** twice to the second tester of the core, in plain use.
- An app was removed, and another deployed on its port. The new one started while the old was stopping, could not bind, and failed for good.
- A rollout that waited for a port did not start when the port was freed.

**Cause.** The leader counts a port as free once it has ordered the stop, and nothing woke the other apps then.

**Fix.** An agent starts no instance on a fixed port while one that is to go still has it. That holds whoever leads. The leader wakes its apps when a slot gives up a port.

**Cost.** The new app's start waits for the old one's grace period.

**Tests.** `TestAnInstanceWaitsForOneThatIsStoppingOnItsPort`, `TestARolloutThatWaitsForAPortStartsOnceItIsFree`.
