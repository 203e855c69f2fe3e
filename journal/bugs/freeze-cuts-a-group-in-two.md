# A freeze fell between a migration and the app that needed it

**Who found it.** A tester of the core, with no fault: `freeze-falls-not-between-a-migration-and-its-app`.

**How it showed.** A group began four minutes before a freeze of two days. Its first app took four minutes to turn healthy, within its deadline. The second stayed on the old code for the whole freeze.

**Cause.** The estimate allowed 30 s for a start, and each member asked the calendar anew, for the whole of what was left.

**Fix.** A group begins before a freeze only if each service can also take its whole `rollout.deadline` once. After one member has begun, the others begin until the freeze or the window's end itself.

**What it costs.** A group of three with the default deadline needs 15 minutes more before a freeze. At first the ground's forecast did not count those, as a tester showed (`group-runs-when-forecast-before-a-freeze`). Both now use `Work.Slack`.

**What is left.** A power cut, a hold, or several replicas that are each that slow can still leave a member for the freeze, and a slow start can leave one for the next window. To let the rest of a group pass would end that, and break the promise that no generation begins in a freeze. That was not done. The deadlines are not counted against a window, since one that is long enough today could then never open.

**Test.** `TestAFreezeDoesNotCutAGroupOfSlowAppsInTwo`.
