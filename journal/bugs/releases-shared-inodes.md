# A new release broke the good one's model

**How it showed.** ONNX refuses weights that have a second hard link. An upgrade of one line failed, and a failed release then kept the good one down (`edge/upgrade-leaves-a-model-its-one-link`, `failed-release-leaves-the-good-one-its-files`). Two users of one Files release had the same links.

**Cause.** [An agent linked unchanged files from the last tree](../agents-trees.md), which changes them for both.

**Fix.** No inode is in two trees. Unchanged files are written again and given their old times. Those of over 1 MiB are cloned where the file system can. A tree that 3.1 linked is written again at its next start, if there is room.

**What it costs.** `BenchmarkModel` and `BenchmarkTrees/derive`, old and new in turn, on four cores and loop devices. The machine's load was 80 to 200, so the times are rough.

| An upgrade | Links | Now, ext4 | Now, XFS |
|---|--:|--:|--:|
| One line beside 512 MB of weights, with its check | 0.19 to 0.24 s | 0.68 to 0.80 s | 0.46 to 0.50 s |
| The room that it takes | 8 kB | 537 MB | 4 kB |
| 200 of 112,000 small files | 1.2 to 2.2 s | 2.7 to 4.8 s | 2.9 to 13.8 s |

So on ext4 a machine needs room for each release that it keeps, and for each user of Files. A disk that writes 5 MB/s would take 100 s to store those weights again. That work comes before the replica stops.

| Option | Verdict |
|---|---|
| Clone every file | Tried. On XFS the small files took 26 to 34 s |
| Link only small files | Not built. Loaders, cron and gzip refuse those too |
| Update a tree that is no longer kept | Not built. It would save the writing from an app's third release on, and is the next step for slow disks |
| One tree for all users of a Files release | Not built. It needs a mount or an access list for each user |

**Tests.** `TestANewTreeSharesNoInodeAndKeepsTheTimesOfUnchangedFiles`, `TestATreeThatIsLinkedFromAnotherGetsItsOwnFilesAndKeepsItsOwnLinks`. Btrfs was not tried.
