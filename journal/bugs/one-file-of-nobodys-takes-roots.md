# Who owned a container's files depended on one file, the machine's past, or another site

**Found** by two testers (`presumed` 11 and 16, `operating` 7).

**Showed.** One file of `nobody`'s, even a deleted one in a layer that the machine had reused, left all of root's files unwritable. A container from before level 4 got root's files once a new site ran the same app.

**Cause.** The map of users is a swap, so `mountRoot` did without it if any stacked directory had such a file. `markLikeDocker` decided once for all targets.

**Fix.** The map is always used, and the files that it would take from `nobody` are given back in the writable layer. The mark follows what each cluster runs.

**Cost.** Such files are copied at each start. A marked container that has one gets root's files at its next start, as the manual said that it had.

**Tests.** `TestWhoeverRunsInRootsPlaceOwnsRootsFiles` and `TestANewSiteChangesNoOtherSitesContainer`.
