# A second release took the budget of one that had begun

**Found by** a tester of paid bearers.

**How it showed.** A release of 15 MB had begun within a budget of 20 MB, and one of 7 MB followed. The second ran. The first stopped short, with 5 MB paid for in vain.

**Cause.** `Refuses` compared each release alone with what was left.

**Fix.** Work that has begun keeps its room, the nearest to its end first. Work that cannot finish, or that the bearer refuses, keeps none. Urgent work and work under a `links spend` pass the others.

**Cost.** A routine release waits for the next period if a bulk one has begun and both do not fit.

**Test.** `TestOfWorkThatDoesNotFitABudgetTogetherOneCrossesWhole`.
