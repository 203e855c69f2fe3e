# `apply` saved the other apps despite a mistake in one file

**Found by** the tester of clients and connectors, with no fault. A mistyped command, a broken manifest, an artifact that is no image, an unknown app in `needs` or an unknown `release` failed its own app, after the others were saved.

**Cause.** The first pass only hashed each artifact. Everything that looks inside one, or at what a spec names, ran with that app's save. A dry run also dropped every unknown app from `needs`, so it passed a misspelt one.

**Fix.** If two or more apps differ, each is first tried as a dry run, and any failure but a quota or a conflict stops the command. A dry run drops from `needs` only the apps that it would itself have saved.

**Cost.** A changed artifact is unpacked, and a changed image pulled, once more. That time was not measured. An unchanged directory costs what it did.

**Test.** `TestAMistakeInOneFileStopsTheOthers`.
