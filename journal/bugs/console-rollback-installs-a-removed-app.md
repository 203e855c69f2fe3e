# The console's Roll back installed a removed app

**Showed** to a tester of the console, in Chromium. An app was removed from the cluster that sorts first, and then deployed to the others. Roll back ticked only the first.

**Cause.** The default was the generation of the cluster whose journey is shown, which falls to the first row.

**Fix.** The default is the newest generation, unless the person chose a cluster, or one that is not a removal calls for attention or is under way.

**Cost.** None.

**Test.** `TestConsoleRollsBackTheNewestGenerationAndNoOlderRemoval`.
