# Decoding before urgent work

**Problem.** On `relay-full` the urgent p99 was 18 to 21 minutes, of which 78% was decoding at the site. Full relays had nothing to do with it.

**The trace** listed each patch behind a late pair, with its effort and when it landed and was applied. The urgent change itself was small. It followed tens of megabytes of earlier versions, which had been patched at the best effort while the window was hours away. That decodes at 13 processor seconds a megabyte. A site's machines share such work, and then keep up with the link. But a changed program is one unit, so it has two cores: on seed 910102, 140 s of bytes took 870 s more to decode. The latest urgent pairs of both draws that were read were all of programs.

| Option | Verdict |
|---|---|
| A quicker effort for every large program | Not built. It doubles the bytes of routine work, for the few that an urgent release will follow |
| Lend a unit's lanes | Not built. Each needs the whole source. It is what would help routine work too |
| Replace the steps with a quicker patch, once an urgent release waits | Not built. A trunk contact that then fails would cost hours, to save minutes |
| **Ship a swift patch over those steps, ahead of them and as well as them** | Chosen. The cluster builds by whichever it can, and then asks for neither |

It is made only if it should save a minute and a quarter of the wait. No link on the way may be paid for or have bearers, and urgent and routine work must leave three tenths of each contact free. No relay may have had the chance to deliver the steps unheard. It passes over no required generation. A step counts as one unit if one file has over half of its bytes, which the catalogue records already. The simulator now reports that file for a program, as a real depot does, and charges what it did.

No field is new. A leader of 4.0 takes such a patch for a merged one, which it chooses only where it has no smaller. A cluster of 4.0 builds by it too, but goes on decoding the other and tells its relay late.

In `TestAnUrgentReleaseDoesNotWaitForTheDecodingOfEarlierOnes`, a fix behind 30 MB is 71 s late and not 280, for 163 MB on the links and not 60. If the trunk fails with half of the swift patch across, it is 320 s late.

## Fresh draws
These are simulated minutes with real costs, as `lab sim` scores them, at 00e00f41 or just before. They include [waiting for room](waiting-for-room.md) and [fewer repeats](idle-repeats.md), which were then taken out. The draws were not played again. No promise broke.

| | Urgent p99 | Urgent mean | Of that, decoding | Routine p99 | Mean of all | Link GB | Refused GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `relay-full`, seeds 960101 to 960103: 4.0 | 26.7 | 1.86 | 0.85 | 36.5 | 30.9 | 1,587 | 6.9 |
| Now | 13.6 | 1.47 | 0.31 | 25.7 | 30.8 | 1,506 | 2.2 |
| `deep-ops`, seeds 950101 to 950103: 4.0 | 101 | 6.02 | 0.35 | 333 | 19.1 | 565 | 0.6 |
| Now | 101 | 6.02 | 0.32 | 333 | 19.5 | 570 | 0.3 |

The simulator prices a patch of over half its changed chunks as packed bytes, which a rough effort does not enlarge. That flatters the largest swift patches. On real processes, an upgrade of this program took 2.95 MB at the best effort, and its swift patch 8.3.

**`relay-full` misses its goal of 7.** The latest pairs now wait for the last hop: 350 to 670 MB of earlier versions, at about 1 MB/s. A relay also sends the slow steps until it hears that they are passed, which can hold the next swift patch up for two minutes. Nearly all that is still refused is on the far trunks.

**`deep-ops` gains nothing,** where the goal was 0.7. Half of its urgent mean is 25 of 1,745 pairs that are over an hour late. Of the 23 that were read, 22 needed 21 MB to 1.8 GB of patches after their floor, and lost a window by it. Those bytes cannot be left out without changing what runs, which is what [a hotfix](hotfix.md) is for.

**What failed.** A site that had yet to report was taken to have two cores. So one draw of `ack-loss` sent 227 MB of swift patches of an image, which eight cores would have decoded in time, and its mean went from 54 to 67. Such a site is now taken to have all the cores that a patch can use.

One late pair had waited six minutes for spare copies that were lost as its window opened late. Taking those for missed as soon as later pieces are accepted moved nothing on two draws, and was not committed.
