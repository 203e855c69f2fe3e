# An agent of 3.0 applied a chart again, and erased a Secret's key

**Showed** to a tester of upgrades, when a site went back, or a wiped machine ran its package for a while. It came from the fix that fills in references in a chart's `env`.

**Cause.** That fix changed every object's stamp and the name of the environment's Secret, so 3.0 took them all for outdated.

**Fix.** Both are as 3.0 has them. An annotation of its own says that the references are filled in, and rolls the pods once.

**Cost.** A bare Pod that 3.0 made keeps its unfilled values until it is made again. A restart or a move under 3.0 still unfills them.

**Test.** `TestWhatChartsDo/references`.
