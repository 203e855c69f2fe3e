# A patch could fill or end its node

**Temporary space** (`release-within-quota-passes-small-controllers`). A patch of a compressed file inflates it on the controller's disk, which no quota counts, and was tried for ever. If a disk fills during a patch and has room again afterwards, the third failure now rejects the patch, and the ground sends whole chunks. Cost: a round trip and the larger transfer, only where the disk is too small. Tests: `TestAPatchThatFillsADiskOnlyWhileItAppliesIsToldApart`, `TestAPatchThatKeepsOutgrowingTheDiskIsGivenUp`.

**Panics** (by reading). The coders' goroutines recovered runtime errors, but the goroutine that called `Make` or `Apply`, and those of a guess, recovered nothing. All now turn any panic into an error, after which whole chunks are sent. Test: `TestAPanicFailsOnlyItsPatch`.
