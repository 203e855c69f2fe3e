# Old code met a need for newer code, and one site's refusal left a group behind on all

**Found by** reading the ledger's bounds.

**Cause.** A deploy looked for its release among a cluster's last 32 generations, and took an older one for new code. A hotfix looked for undone generations among the last 24, though the cluster might still run an earlier one. And if one repeat of a change was refused on one site, the change was saved with none.

**Fix.** All of a cluster's past is read, unless a recent generation has brought the release as new code, as in a promotion. A hotfix reads at least as far as the last that was reported running. A change leaves a repeat out only where that is refused by itself. Quota, which was suspected, hardly refuses one, since its release is already counted.

**Cost.** A deploy of a very old release reads each target's history. A change that is refused is tried once more.

**What is left.** On such a site the group is still left behind, and only status says so.

**Tests.** `TestCodeFromLongAgoMeetsNoNeedForNewerCode`, `TestAHotfixKnowsWhatWasUndoneLongAgo` and `TestAGroupIsLeftBehindOnlyWhereItsRepeatIsRefused`.
