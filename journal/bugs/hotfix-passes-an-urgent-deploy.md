# A hotfix passed an earlier urgent deploy, so the old code ran on

**Found by** [reading the latest pairs](../the-latest-pairs.md#the-groups-that-were-read), and then shown on real processes.

**It showed** as an urgent fix that needed 8 s of the link, and came only with a routine release of seven minutes.

**Cause.** A hotfix needs no bytes, so it begins first, and supersedes whatever is on its way.

**Fix.** The ground names the latest urgent deploy in `Hotfix.Awaits`, and goes on sending that. The cluster lets it begin first, unless it waits for more than its bytes. A rollback's hotfix does so too: while that deploy has not begun, nor has the later one that is undone.

Not built: a third generation, with the settings at once and the urgent code later. Much of the ledger takes a hotfix and its second to have consecutive numbers.

**Cost.** The settings wait for that deploy's bytes, and the forecast counts them. So only a deploy that needs at most half of what the second generation does is awaited. A larger one would come hardly sooner by itself. One stored field, which 4.0 skips.

**Test.** `TestAHotfixLetsASmallUrgentDeployBeginFirst`.

**The first fix lost the hotfix.** A tester showed that it waited only until that deploy had begun, and then took its code untried. If that crashed, the sound settings were reverted with it. The hotfix now waits until the deploy has ended, and so goes onto the good release after a revert. It waits no more than three minutes from the last progress: the tester next showed it waiting out a `minHealthy` of two hours. That became 15 while no instance is healthy, after another tester lost the hotfix to a deploy that failed at its deadline of five. A deploy that fails later than that still takes the hotfix with it. A removal that was only staged also made the ground stop sending that deploy first, and no longer does. The same test has these cases.
