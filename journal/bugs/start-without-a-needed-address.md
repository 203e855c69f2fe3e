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

## The cost was a wrong answer

Reproduced on the rig: with a stateful database's machine off for longer than its deadline, a job and a hook each spent their one attempt with no address, and an upgrade stopped a serving instance for one that had none. An instance that does start keeps its empty variable until it next exits.

| Option | Why not, or why |
|---|---|
| Wait for health without limit | Not built. If the user's bad release is what makes the database unhealthy, its fix could never start |
| Start, and restart once there is an address | Not built. It does nothing for jobs and hooks, and a start that crashes fails a sound generation |
| After the deadline, take an unhealthy instance's address; with none, wait | Chosen |

Waiting without limit needed two more changes. Only circles of two apps had been exempt, and three relied on the deadline; now any circle is. And a claimed hook that waited would have kept a removal waiting, so it is called off.

**Cost.** While a needed app runs nowhere, its users neither restart nor roll back. Status says so. `discover` is the way to ask for the old behaviour. An app whose need was removed from the cluster still starts.

`TestAStartWaitsNoLongerThanWhatItNeedsMayTake` demanded the start with no address. Its successor gives the sick instance a port, and checks the variable and the time.

**Addresses through an agent's restart.** A list dropped a machine as soon as its session ended. It now stays for 5 s if another instance serves, and 130 s if none does. We first took 10 s, which kept a dead machine listed for 14 s and broke `TestNeedsWaitAndAddressesFollowHealth`. A new leader, who knows nothing of the absent machine, leaves the old list in place meanwhile.

**Tests.** `TestNothingStartsWithoutTheAddressOfWhatItNeeds`, `TestAHookThatWaitsForWhatItNeedsHoldsUpNoRemoval`, `TestAppsThatNeedEachOtherInACircleStartAfterAPowerCut`, `TestAnAddressOutlastsItsAgentsRestart`.
