# One reading, and a spare tree that is amended

**The problem.** In 4.0 an edit of three files cost a machine nearly as much as an install. It wrote the whole tree, or all that differed from two releases back, and then read it twice: once for a quick sum, and once for its hashes.

## What was built

1. **One reading.** The check compares each chunk with the store's keyed quick sum, and is itself each start's reading. A sum counts only if it was taken before the chunk's hash, so a bit that flips between the two does not pass. Any other chunk is hashed at its first check.
2. **A spare tree.** After a rollout the agent copies the good release, and the next release amends that copy where it lies. From the second upgrade on, the tree that is no longer kept becomes the spare, so only differences are written.
3. **One call to enter a directory,** by `openat2`. `os.Root` walked each name, which was 13% of an edit's profile.

| Question | Chosen | Why |
|---|---|---|
| How is a half-made spare described? | It is not. A file gets its mode last, so one with the right mode and size is whole | A deploy takes it at any moment, and a restart goes on with it. After a power cut the check finds any lie, and the tree is written anew |
| Where does it lie? | In the trash, named by release and app | 4.0 deletes it at its start, with no change |
| Who keeps the old manifest? | Nobody, for long. A dropped tree is pruned to the good release at once | That replaces its deletion. Manifests in memory would pass a small machine's 128 MiB |
| Files that move to a new path | Parked, and renamed | The prototype wrote them again, which 4.0 did not |
| How does it yield? | One goroutine, which pauses while the depot has any other work, and waits for the disk after each large span | A niced thread would hold up Go's collector, and the store's lock |
| How does it give way to data? | `statfs`, up to four times a second, with a fifth of the disk and 2 GiB left free | Linux tells nobody that an app is writing |

## Measured

`fullsize env`, 1.2 GB, on eight cores of an EPYC, with seven seconds of rest after each step in place of two. 531e4371 and this work ran in turn, three times each, and the new commit has other changes too. Cells are the agent's core-seconds until the deploy is shown.

| | 4.0 | Now | Now, in the rest afterwards | Median over 4.0's best: until shown; with the rest |
|---|--:|--:|--:|--:|
| Install | 10.7, 5.6, 7.7 | 5.5, 5.4, 5.4 | 2.1, 1.9, 1.9 | 0.96; 1.3 |
| Edit | 10.1, 4.9, 4.9 | 1.4, 1.5, 1.4 | 2.2, 2.3, 2.2 | 0.29; 0.73 |
| Upgrade | 10.7, 10.3, 7.6 | 4.3, 4.6, 4.1 | 1.7, 1.9, 1.7 | 0.57; 0.78 |

**These runs favour the new program.** `fullsize image` was started beside each, on other cores and the same disk. It failed in its set-up in all but 4.0's last two runs, and 4.0's first met a slow disk. So only 4.0's best is used, and even that may be high. There was no time to repeat them.

The machine's stage took 0.4 to 0.5 s of an edit, from 1.2 to 2.0, and 0.8 to 0.9 s of an upgrade, from 1.3 to 1.8. In an install it took 1.1, 3.6 and 2.5 s, against 2.0, 0.9 and 1.7, and we did not find out why. The three changes were not timed apart, and no other tool was timed.

## Timed again, on a quiet computer

531e4371 and b6dca84a ran `fullsize env` unchanged, in turn, on eight cores of an EPYC that ran nothing else. With its two seconds of rest, the edit comes while the spare is still being made. 4.0's first run met a slow disk.

| | 4.0 | Now | Ratio of medians |
|---|--:|--:|--:|
| Install, seconds | 19.3, 13.1, 12.1 | 13.0, 11.9, 13.8 | 0.99 |
| Edit | 3.0, 2.1, 1.9 | 1.5, 1.7, 1.6 | 0.76 |
| Upgrade | 16.4, 8.9, 8.5 | 8.5, 7.2, 7.7 | 0.87 |
| The agent's core-seconds: install | 14.6, 5.8, 5.4 | 5.4, 5.3, 5.7 | 0.93 |
| Edit | 8.8, 4.6, 4.5 | 2.1, 2.2, 1.7 | 0.46 |
| Upgrade | 12.0, 7.0, 7.0 | 4.9, 4.1, 4.2 | 0.60 |
| Time over the best tool's, in the same run: install | 4.18, 2.77, 2.51 | 2.77, 2.53, 2.95 | |
| Edit | 0.92, 0.64, 0.63 | 0.50, 0.54, 0.51 | |
| Upgrade | 1.64, 0.82, 0.85 | 0.83, 0.63, 0.77 | |

**The install is no quicker.** Its patch is made 1.6 s sooner, and then waits for the link and the machine.

## What failed

Testers found three bugs in these changes within the hour: [a restart needed the manifest](bugs/restart-needs-its-manifest.md), and [a spare held an outbox's room and an app's inodes](bugs/spare-tree-holds-room.md).

## What stands in the way

These shares are of one profile each, on a busy Xeon, before the third change.

- **An edit** is the reading that each start is promised: 45%, of which the copy out of the kernel's cache and the sum are only a third. The rest is calls for each file. Three looks at every ctime are 17%, and the amend's own two are 15%.
- **An upgrade** has no large item: fetching and storing 27%, writing files 22%, the reading 14%, and unlinking 9%. A large file that differs anywhere is written whole. Overwriting only its changed chunks was not tried.
- **The spare is work that was moved, where it is copied afresh:** after an install, and after an app's first upgrade. It takes 3 to 5 s for 1.2 GB, and a deploy that comes sooner gains only a part.
- **On 200 machines, each fetches the whole manifest,** of 1.9 MB, and most from one controller. That is now over half of the time for which they wait in an edit.
- **Images were not changed.** A new layer is still read twice after it is unpacked, for its quick sum and for its seal, and an edited layer is compared with its base in full. Under 4.0 the agent took 11.5 and 13.9 core-seconds for `image install`, 1.0 for its top layer, and 3.9 and 5.0 for an edit.
