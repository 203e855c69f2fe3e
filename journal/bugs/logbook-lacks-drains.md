# The logbook showed a drain or a retirement only as an outage

**Showed** to a tester of the console.

**Cause.** Only the crew's orders were noted, and not the ground's.

**Fix.** The leader notes a `duty` event, with the data that was given up. A ground of 3.0 shows its text as it does for any kind that it does not know.

**Cost.** A change of leader during a drain can note it twice.

**Test.** `TestTheLogbookHasADrainOrARetirementFromTheGround`.
