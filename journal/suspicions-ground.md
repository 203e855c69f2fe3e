# Suspicions about the ground that needed no fix

| Suspicion | What we found |
|---|---|
| A standby that is removed and added again stays down until it is restarted | [An earlier fix](bugs/a-newcomer-could-not-take-its-place.md) has it restart by itself. `TestTheGroundHealsAfterARegionIsDestroyed` now shows that on real processes |
| A plan that a restored ground saves before `fleet apply` takes away a bearer that was added since the backup | Tried on real processes, with a reboot of the site. It was still reached over that bearer |
