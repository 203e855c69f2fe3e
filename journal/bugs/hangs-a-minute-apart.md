# An upgraded program that ran a minute between hangs was kept

**Showed** to the author of the watch for hangs, by reading. Such a node would work for a minute in every eleven, for ever.

**Cause.** A start that lasted a minute cleared the count of hangs.

**Fix.** Hangs that follow such a start are counted apart. The third gives the program up, unless it has run for a day between them.

**Cost.** One more field in the `state` file. Three hangs with an outside cause, each within a day's running, now change the program.

**Test.** `TestAProgramThatLastsBetweenHangsIsGivenUpUnlessTheyAreADayApart`.

**A bug of that fix,** found by a reviewer's reading. The day counted only within the process that then hung, so three hangs months apart, each soon after a restart, gave up a good program. Running now adds up over starts, in one more field. It costs a write every ten minutes for a day after a hang, and a restart forgets up to ten minutes. `TestRunningBetweenHangsAddsUpOverRestarts`.

**Run** on a real relay, by a second reader, in a build that hangs on request and whose day is 25 s. With three runs of 10 s between each of three hangs the program is kept, and before this fix it was given up. With one such run it is given up.
