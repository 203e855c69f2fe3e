# Searching random bytes sparsely

## The problem
Every simulated figure had improved or held, so we expected real processes to follow. Three fresh draws of `day-small` at `--speed 400`, each on an
8-core machine, said otherwise: means of 47.2, 27.2 and 33.0 minutes, against 23.8, 14.2 and 29.8 for 7496711. A save took three times as long.

## Wrong guesses
- A cold machine, since the new program ran first. A second run gave 27.0 where the first gave 27.2.
- The new patch format. On one pair of random files, `patch make` took the same time in both releases.

## What the profile showed
The ground's leader used twice the processor time. The match search was 10.7% of the whole machine, against 2.5% before, and it starved the saves
beside it. We did not find out why the ground now searches four times as much. The search itself was wasteful in both releases: in a long run of new
random bytes it probed 16 positions in every 80, and each probe touched about eight places in memory, all in vain.

## Options
| Option | Verdict |
|---|---|
| Probe only the table of long keys | Not built. It loses half the positions to collisions, so it needs more probes |
| Wider gaps alone | Not built. A match can be extended back only 256 bytes, so each run would end with lost bytes |
| Gaps that grow with the run, up to 2 KiB, and a rewind to where a found match begins | Chosen. On 20 MB with 8 MB new, the patch is the same to the byte, in 0.35 s of processor instead of 0.78 |

The first version lost an alignment in which every eighth byte had changed, since exact matches there are rare, and a test caught it. The last alignment is
now compared directly at each probe. Such an alignment behind an insertion is still found later than it was.

## Result
The same draws gave 29.3, 14.1 and 29.5, and saves of 0.9 to 1.1 minutes against 0.6 to 1.1. That is level with 7496711 on two and worse on one.
Sampling a release to forecast its patch is the next cost, at about 5% of the machine, and it lies on the path of a save.
