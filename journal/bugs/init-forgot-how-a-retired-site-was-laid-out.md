# `init` forgot how a retired site was laid out

**Showed** to a tester of sites. Once a grown site was put back, `init` refused a file that it had written itself.

**Cause.** It kept the count of combined computers only for the sites in the fleet file.

**Fix.** It keeps that for those that are left out too.

**Cost.** None.

**Test.** `TestAGrownSiteThatIsPutBackKeepsItsFirstComputer`.
