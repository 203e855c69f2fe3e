# 2,000 real sites

## The problem
A real ground had faced only [a stand-in](stand-in.md) for 2,000 sites, and no promise had been checked above 120. A stand-in reports once for each release, syncs nothing, and is a function call away from its relay.

## What one machine could show
`lab ground --real` ran 600 sites with one app, and 60 relays, on 4 cores of a busy 32-core machine. All 601 rows were right after two killed leaders. It took 17,000 of the machine's 32,768 process ids and 16 GB, and its four cores were never idle. A release to all took 29 s, of which the ground used 0.15 cores. So ids stop one machine near 1,000 sites with one app each, even if all of it is free, and the times say nothing of the ground.

## The questions for many machines
Written before any was borrowed.

1. Do a ground on three machines and 2,000 real sites with 100 apps each meet the stand-in's targets, with every answer right, when the leader loses power in a release to all? That is 200,000 instances at about 2.3 MB, so it needs 100 machines of 2 cores and 8 GiB, and four of 8 cores for the ground and its operators.
2. Do 8,000 agents pass their check, with real power cuts and a partition? Does their lateness agree with the simulator's?
3. Do builders on separate machines add up? Does 1 GB still take 2.3 times as long to reach 105 machines as one?

Two more followed from the first answers. With the new leader's loop freed, does a rollback after a power cut meet its 2 s? With the small relay mended, does the same day of 8,000 agents pass?
