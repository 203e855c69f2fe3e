# A deploy with --cluster or -l skipped the file's canary

**Showed** to a tester of the console.

**Cause.** The file's waves were read only with its targets.

**Fix.** They now order whichever targets are chosen. A wave that picks none of them, or all that are left, is dropped.

**Cost.** One more request, if the file has waves. A tester showed that a repeat is now refused if a label has changed which waves are kept. That is open, since skipping the canary was worse.

**Test.** `TestADeployToSomeClustersKeepsItsFilesWaves`.
