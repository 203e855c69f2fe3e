# A start lacked the address of an app that it needs

**Showed** twice to the second tester of the core.
- A job that arrived while its database was being upgraded, and an instance after a power cut, started with no `LODESTAR_SERVICE_DB`.
- At a change of leader, the file of addresses lost healthy instances for a moment.

**Cause.** Only scheduled runs waited for a healthy instance. A new leader published lists before every machine had answered it.

**Fix.** Starts and hooks wait for one too, for as long as the needed app's deadline. Two apps that need each other do not wait. Nothing is published until the machines have been heard.

**The fix's tester broke it** twice. An upgrade stopped a serving instance and only then waited, with no reason shown. A hook that was claimed just before its database stopped still had no address. The wait is now part of each permit, no serving instance is replaced during it, and status names it (`TestAnUpgradeStopsNothingWhileItWouldWaitForWhatItNeeds`, `TestAHookWaitsForWhatItNeedsAlsoOnceItIsClaimed`).

The next tester found that a needed app which exits at each start began the wait again each time. Only a proof does now (`TestAServiceThatIsHealthyOnlyForMomentsDoesNotProlongTheWait`).

**Cost.** While a needed app is down, the first start of an app that needs it comes up to that deadline later, and once more after each change of leader. After that it starts without the variable, since staying down may be worse.

**Tests.** `TestAStartWaitsForTheAddressOfWhatItNeeds`, `TestAStartWaitsNoLongerThanWhatItNeedsMayTake`, `TestANewLeaderPublishesNoAddressesBeforeItHasHeardTheMachines`.
