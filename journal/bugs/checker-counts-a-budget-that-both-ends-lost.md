# The checker held a bearer to a count that both ends had lost

**Found by** drawn seed 52001830, in which a bearer passed its budget by 9%.

**Cause.** The count stood at 0.66 MB. The site's only computer was then put back from an image and cut off, and was wiped while its relay was down for a wipe too. No disk at either end had the count, so it started again, as [the manual](../../docs/bearers.md#budgets) says. The second count kept to the budget. The checker did not know that limit.

**Fix.** The checker allows one more budget in a period in which a bearer's relay and its site's only controller are wiped at once. The product is unchanged.

**Cost.** In such a period, the checker misses an excess of under one budget, since the record has only each day's total.

**Tests.** `TestABudgetStartsAgainOnlyIfBothEndsLoseTheCountAtOnce`, and the saved case 52001830.
