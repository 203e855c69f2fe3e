# A hotfix was running, and the chart's old value still won

**Found** by two testers (`stacks` 6, `presumed` 5).

**Showed.** The running chart set `DB_PASSWORD`, the next did not, and the app file did. The hotfix's pods kept the chart's value.

**Cause.** `Derived.Adapts` came from the new chart with the new settings, or the old with the old.

**Fix.** The ground marks every submission that has a hotfix and any variable. It cannot know which chart will run when the hotfix arrives, and the mark changes nothing in a chart that has no need of it. Release 4.0 reads the mark already.

**Cost.** The mark is part of a version, so a later deploy of the same file with no hotfix may run the upgrade hooks again.

**Test.** `TestAHotfixsVariablesReplaceThoseOfWhicheverChartRuns`.
