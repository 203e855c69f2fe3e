# A replaced computer never loaded the dump that was put back in a job's box

**Showed** to a tester who replaced a site's only computer, and followed the manual. The database's box belonged to a backup job that needs the database. The box had no folder, and a file in a new one was never taken.

**Cause.** A replica that waits for a dump opened the box only if it was its own. Another app's was opened when that app started, and it waited for the replica.

**Fix.** The waiting replica's machine opens the box, whoever's it is. The permit says when the box's app was last purged, so that the file does not count as one from before that.

**Cost.** None.

**Test.** `TestAReplicaThatWaitsForADumpHasAFolderForItThatIsWatched`.
