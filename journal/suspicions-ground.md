# Suspicions about the ground that needed no fix

| Suspicion | What we found |
|---|---|
| A standby that is removed and added again stays down until it is restarted | [An earlier fix](bugs/a-newcomer-could-not-take-its-place.md) has it restart by itself. `TestTheGroundHealsAfterARegionIsDestroyed` now shows that on real processes |
| A plan that a restored ground saves before `fleet apply` takes away a bearer that was added since the backup | Tried on real processes, with a reboot of the site. It was still reached over that bearer |
| A cluster that was moved to a new relay does not return once both are installed again with `init`'s old plan | Fixed since a site that answers no call [is sent its whole share](shares.md). On real processes a deploy ran after 18 minutes of the fleet's time in each of four runs: with the new relay in the old plan, only in the old fleet, added later, and unknown to the cluster's installation |
