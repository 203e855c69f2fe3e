# A busy member was taken for a frozen one

**Showed as** a controller sending three copies in `TestAgentsPassALargeReleaseOnToEachOther`: 6 of 24 runs, with eight copies of the test on one core.

**Cause.** An agent gave the controller that keeps the line, and the machine ahead of it, half a second to answer. On a busy site it passed them over and went to a controller, which made the site busier.

**Fix.** It waits three seconds, as every other probe on the site does. The unchanged test then passed 16 of 16 runs under the same load.

**Cost.** A member that is frozen when a fetch begins delays the one behind it by 2.5 s more.
