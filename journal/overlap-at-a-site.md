# Urgent work first, and stages that overlap

Figures are from four cores of a busy machine, shared by the whole fleet.

## Urgent work
Memory of its own lets an urgent unit begin, but Go then gives it one share of the processors among all goroutines. Lowering threads' priority would not help, since a slow thread keeps its P. So routine coders pause at `urgency.Yield`, which is one atomic load. A pause ends after two seconds, so nothing can wait for ever on what paused work holds. Memory and pausing were not timed apart.

| An urgent deploy of 2 kB, submit to `wait`, s | Alone | Behind six routine ones |
|---|---|---|
| Six first installs of 45 MB; 25c844c | 2.3, 2.35 | 4.66 |
| The same, now | 2.5, 2.3 | 2.7 |
| Six upgrades of Helm, now, twice | 2.2 | Means of 3.0 and 2.55; the worst 3.5 |

Two seconds of each are the trial and the report's delay. The rest here is largely other nodes' routine work on the same cores, which no process can pause. 25c844c did not end the Helm run within its 85 s. The later rows include the ground's new builders and swift coder.

The cost: all routine work on a node stops, even if the urgent job uses one core of many. A controller may take 136 MB more. An intent has no priority, so agents learn it from a header on the manifest. A check before a start is never paused, nor is a replica's copy of a release.

## Applying as pieces arrive
The reader simply waits for the next piece. A unit takes its memory only once all its bytes are here, or one slow patch would hold up the rest. Work is lost when a window closes, so it begins only when the rate says that the end is within 15 minutes, and three times at most. Its failure counts for nothing.

For a first install of 300 MB at 1 Gbit/s, 1.65 s were left after the last piece, where the whole takes 3.4. It gains nothing for a patch of one unit, such as Helm's upgrade. On shared cores, controllers' sockets dropped more datagrams while they applied: 181 against none in one pair at 300 Mbit/s, and 39 against 34 at 1 Gbit/s. A follower that so loses a piece copies the release from a peer, which cancels its own work. This was not measured with cores for each controller.

Agents follow the leader's list of the chunks made so far, in one chain, since each controller makes them in another order. A real fetch cancels that at once. Its gain was not timed by itself.

The simulator plays the controller's word to the next machines, but none of these overlaps, nor the agents' cheaper trees. So it overstates their time.

## Three leads
**A controller's writes for an image.** It copied each changed layer of the base to a temporary file. A large tar is now read from its chunks, and copied only after three passes' worth of scattered reads. For a changed layer of 284 MB, 607 MB of writes became 309, and the ground's 1,360 became 1,062. The processor time was 14.7 s against 13.1 and 13.3, in single runs.

**Twenty seconds lost in first installs: not found.** 25c844c lost none in 8 installs beside six busy loops, nor in 8 with the controllers, relay, ground or radio frozen for 2 to 4 s. Freezes that overflowed the sockets cost 3 to 5 s more. A disk that others keep busy was not tried.

**1 GB to many machines: not found.** 60 MB reached 45 machines in 1.20 times the time for one. The earlier runs work out at 9 MB of delay for each hop with 1 GB, and 160 kB with 80 MB. Every link of a chain runs at its limit, so a machine that stalls never catches up, and stalls on disks would add up along it. That is a guess: one computer cannot hold the run.

## The leads, again
**The twenty seconds** did not come back in twelve more first installs under `stages`, nine on a quiet machine and three at a load of about 100. What lay outside the timed stages was 1.7 to 5 s when quiet, and at most 7 when busy.
The logs account for it: 3% of the link's time is framing, the agent takes 1.5 to 3 s, and the report took 1.

**The gigabytes written** can be pages that never reach a disk. Applying traefik's minor upgrade, a program of 266 MB, counted 2,897 MB in `write_bytes`, which is what `stages` reads.
`cancelled_write_bytes` was 2,631, which leaves just the result. A large unit lives in mapped temporary files, and those were deleted before the kernel wrote them.
That computer had memory to spare: a small one would really write some. The leader's 7 GB were not measured again, but it makes and checks in the same way.
