# The checker missed a declaration that took under a second

**Found by** drawn seed 52001296. A required generation waited for an operator after the ground had declared a roster, and the checker held that no declaration was due.

**Cause.** One was due: two of seven keepers were silent, and the other five had lost power. The checker gives a node a second to rejoin. The fifth keeper returned at 12,602 s, and the declaration was done 0.7 s later, so the checker never saw the state that called for it.

**Fix.** When a roster is done during a wait, the checker applies its usual rule to the keepers that are really up. The product is unchanged.

**Cost.** None.

**Tests.** `TestADeclarationMayComeTheMomentThatEnoughKeepersAreBack`, and the saved case 52001296.
