# How hard to try, and how large it will be

## Effort

**Problem.** The best effort takes minutes on a large first install, at both ends. The old rule lowered it whenever the first hop was nearer than the
build, whatever the link's rate, and the hurried patch then served every later window and cluster too.

The queue of builds moved from the depots into the planner. Only there is it known who waits for a build, so priority, dropping and effort are written
once for real and simulated depots. The effort is chosen when a build starts, not when it is ordered, since the wait in the queue uses up the window.

Bytes, and processor seconds to make and to apply, at 212cee1:

| Upgrade | Best | Quick | Fast |
|---|---|---|---|
| c-postgres | 34,567 in 4.5, 1.8 | 34,567 in 4.0, 1.9 | 35,336 in 2.2, 1.4 |
| big-typescript | 99,591 in 7.7, 4.0 | 99,591 in 7.4, 4.2 | 184,306 in 4.3, 2.6 |
| go-etcd | 82,030 in 16.2, 6.5 | 83,389 in 15.9, 5.7 | 85,447 in 9.4, 4.9 |
| rust-uv | 808,624 in 36.1, 15.6 | 844,322 in 37.3, 15.3 | 982,140 in 22.1, 13.0 |

Time fits two terms: 0.28 µs for each changed byte, and 20 µs for each byte that the strong coder writes. So effort matters little for upgrades, and much for installs.

**A wrong guess.** A first install of a squashfs image took nine minutes on an open link of 100 MB/s. We blamed the rule that raises the effort for related files,
changed it, and measured the same again. The model had taken compressed bytes for random ones, on which all efforts tie, and a tie went to the best, which opens them.

## Guessing the size

**Problem.** Patches are 0.005% to 70% of their changed chunks, so an app's first upgrade was overstated by up to 20,000 times. Making the patch first takes 3 to 100 s.

| Guess | Pairs of the corpus within a factor of two |
|---|---|
| The changed chunks | 1 of 24 |
| 8,192 windows of 64 bytes, each looked for in the base alone; programs weighed by their growth (d8ff4d9) | 12 of 24 |
| Windows in runs of 32 that share an alignment, and a count of the changes of alignment | See docs/ground.md |

Alone, a window in a table of addresses matches nothing, so 375 kB of kubectl looked new, for a patch of 2 kB, while uv's 1.2 MB really was. Its neighbours
say where it lies. With that, kubectl has none and uv 960 kB. Nine constants were fitted to the corpus, so the held-out pairs are the honest figure.

Compressed containers are not opened, and are taken at a fixed share. That is right only by luck. The app's latest patches correct what is left.

## A dry run takes the same sample

**Problem.** A dry run uploads nothing, so it had only the length of the changed chunks, scaled by the app's earlier patches. A new file that replaced one as
large was forecast at a hundredth of its bytes. An earlier fix had counted growth in full, which covered only files that were added.

No rule on lengths can tell the two apart: an edit in every chunk and a new file change the same chunks. Counting them all is safe, but overstates by up to 20,000 times.
The guess reads only 256 places of the target, 2 kB each, so the client now takes those and the ground looks for them in the base. The answer is the saved deploy's, to the byte.
Uploading the sampled chunks whole would have been simpler, at 16 MB or more. A trial with no sample counts every changed chunk, and the scaling by lengths is gone.

Repeated answers would reveal a base's bytes, so the route admits only those who could have an app print that release anyway.
