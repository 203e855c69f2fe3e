# After a restart, a sound controller was called impaired

**Found by** restarting a site's three controllers together, on real processes. `alerts` said that one reached few of the machines.

**Causes.** There were two.

- An agent dials each controller in its own time, so for a second one of them reaches no machine while another does. Handing over the lead already waited 10 s for that to settle. The report did not.
- Nothing posted a new report when a replica's trouble began or ended. So the false alert stayed until something else changed, for up to an hour, and a true one could come as late.

**Fix.** `TroubleOf` counts a replica as cut off only once that has lasted 10 s, and `OnTrouble` tells the reporter of every change.

**Test.** `TestAControllerIsImpairedOnlyWhileItLastinglyReachesFewMachines`.
