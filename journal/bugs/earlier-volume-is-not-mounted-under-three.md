# A container lost sight of an earlier volume on a site that went back to 3.0

**Found by** a tester of the operator's tools, for a volume that the image had dropped, and by a tester of the fixes, for a failed image's inner volume. The app started without those files, and wrote a second set.

**Cause.** This release mounts earlier volumes. 3.0 mounts only those in the unpacked image's `config.json`.

**Fix.** Each start adds its earlier volumes to that file, and seals it again. A key that 3.0 skips tells them from the image's own. No data moves. With real agents, two apps had 2 and 4 rows, then 3 and 5 under 3.0, and 4 and 6 after the return. Without the fix each had 1 under 3.0.

**Cost.** Apps share an unpacked image. Under 3.0, another stateful app with that image on that machine gets an empty volume of its own at each added path. An earlier volume that has both moved and been dropped, and has files, stops a start under 3.0, as any moved one does.

**Still open.** 3.0 unpacks a new image itself, and so lists nothing. An inner volume is not listed if another app has the outer one's path, since 3.0 could mount it over that app's files.

**Rejected after reading the code.** To move the inner volume's files into the outer would empty or remove a folder, which the agent takes for lost data. To make a moved volume's name a link to its real place would let the app redirect that link to any of the machine's files, since 3.0 follows it.

**Tests.** Those in `internal/runtime/container/listed_volumes_test.go`. For what is open, `TestKnownBugAnImageThatFirstStartsUnderThreeHasTheEarlierVolumes` and `TestKnownBugThreeMountsAnInnerVolumeThoughAnotherAppHasTheOuter`.
