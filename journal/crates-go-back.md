# The ground sends a lost dump back

**The problem** (K3). On a site of two computers, a dump is taken while the second is off, since the ground has it. The first then loses its disk. The site knew that it had lost the newest dump, and the replica waited until a person carried the file there. `conceded/lost-disk-of-two-loses-no-newest-dump` and seed 21001261 showed it.

| Option | Why not |
|---|---|
| Leave the file in its folder until two computers have it | It stays on the disk that is lost, and holds up later dumps |
| Ship the crate as a release, through the planner | It would be booked, and have custody. But the planner ships for pairs, to the store of releases, against the quota. A crate is none of those, and status would show it as a build |
| One notice with the whole crate | A notice is in memory at each hop, and has at most 15 MB |
| **A window of notices, which the site pulls** | Chosen |

**How it works.** The site's leader posts what it lacks and which parts it has. The ground answers with the lowest missing part for each of 64 slots. Both kinds of notice stand, so a new leader at either end is handed the last of them, and the ground stores nothing. The kinds are those of waybills and their receipts, so a relay on 4.0 passes them. The site raises its round when an answer is overdue, which makes lost parts news again.

It asks as soon as it lacks the crate, and not only once a replica waits. It asks only for boxes from which an app is restored, since any other would spend the link on a file that nothing reads. Seed 77001506 therefore stays open.

**Measured,** on real processes over loopback, one run each: dumps of 8 bytes and of 84 MB were restored with no person. So was the larger through a relay on 4.0, and one of 252 MB while the relay lost its disk, and the ground's leader and then the site lost power.

**Cost.** 8 MB in each round trip, so a dump of gigabytes over a link with one contact a day is still better carried. The crate goes whole, with no base. Its parts are notices: they are not booked, take every useful route, and use up to 8 MB of a relay's memory and disk for each such site. The ground offers 256 MB to all sites together. `data-in-doubt` is raised while the replica waits.

**Test.** Seed 21001261, in `TestTheSavedCasesKeepThePromises`.
