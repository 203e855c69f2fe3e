# A ticket, a second restore or a lack of links stranded a site

**Showed** to the testers of the operator's tools, at 4.0 and 4.1, in four ways.

| What happened | Cause | Fix |
|---|---|---|
| A ticket that was made after a restore cut off the running site | It became the site's origin, so the ground no longer asked for the real one | A restored ground's first ticket for a site comes with a rotation. The site hears of a key that it lacks, and shows its own ticket |
| After a second restore of one backup, a site behind a relay was never heard | The relay held a receipt for the same news, from the ground that was lost. The ground also dropped what sites gave back about one that the fleet did not list yet | A receipt counts only if it is no older than the ground's last question. The ground keeps such statements until it lists the site |
| A site that `init` wrote, and that only joined, could not open its first secrets, and failed its first hook | They were sealed to the derived key, which nobody was there to hand over. Its ticket founded no group | The ticket of a site that was never heard comes with a rotation, and founds. The ground seals nothing until it has drawn that key |
| Media could not bring back a computer that had joined again | The site's news of keys was in the file, but was refused for its signature | The ground takes it as a hello, since it proves itself. A site with a ticket repeats it in each export |

Having every ticketed site show its ticket in each hello would have mended the first too. Each relay would then pass on a statement for every site behind it.

**Cost.** After any vouching, a new site must hear one hello before it can be heard. A never-heard site of `init`'s with a package before 4.0 needs a newer one once it has a ticket. Media take one more round trip than usual.

**Test.** `TestAGroundThatHasForgottenATicketGetsItBackFromTheSite`, `TestASiteThatInitWroteIsInstalledByTicketAndReturnsByMedia`.
