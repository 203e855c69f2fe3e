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

No field is new. A leader of 4.0 takes such a patch for a merged one that is too large to choose. A cluster of 4.0 builds by it too, but goes on decoding the other and tells its relay late.

In `TestAnUrgentReleaseDoesNotWaitForTheDecodingOfEarlierOnes`, a fix behind 30 MB is 71 s late and not 280, for 163 MB on the links and not 60. If the trunk fails with half of the swift patch across, it is 320 s late.

**What failed.** One late pair had waited six minutes for spare copies that were lost as its window opened late. Taking those for missed as soon as later pieces are accepted moved nothing on two draws, and was not committed.
