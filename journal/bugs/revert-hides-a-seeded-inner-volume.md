# A revert hid what the app had written in a failed image's inner volume

**Found by** a tester of the fixes for volumes. An image added `VOLUME /data/uploads`, with a file of its own, and failed. The good image then found none of the uploads.

**Cause.** Such a volume was left out whole, so that the failed image's files could not stop the good one. Nothing told those from the app's.

**Fix.** The runtime lists what it seeds there. After a failure it deletes those files that are unchanged, and the volume stays mounted if any other is left. The next image that declares it adds the files that it lacks.

**Cost.** A lock that the failed image wrote there stays too, as it would in the outer volume.

**Its tester** showed that the good image's later files go to that volume too, which 3.0 does not mount. See [that bug](earlier-volume-is-not-mounted-under-three.md).

**Test.** `TestARevertKeepsWhatWasWrittenInASeededInnerVolume`.
