# The ground sent back an older dump, or a retired site's

**Found** by the tester of [the return of crates](../crates-go-back.md). No release had it.

**Showed.** A site of one computer lost its disk while Tuesday's dump was on its way, as `outbox` showed. The ground sent Monday's back, and the replica loaded that unasked. And a new site with a retired one's name was sent the retired site's dump. Both replicas used to wait for a person.

**Cause.** An epoch's mark was the newest crate that had come home under the site's name. That was harmless while nothing sent it back.

**Fix.** The mark lies just above that crate if the last report tells of a later one that has not come. The replica then waits. No crate is sent back that is from before the site's first generation of the app.

**Cost.** A report does not have a crate's order. So if several were on their way and only an earlier one arrives, that is loaded. In one run the later crate came home from a relay, and the replica still waited a minute later; the site asks again only at doubling intervals. A box whose app is not on the site still gets its crate back, as seed 21001261 needs, be that a retired site's. The fix had no tester.

**Tests.** `TestAnEpochMarksACrateThatIsKnownToBeOnItsWay` and `TestNoCrateFromBeforeASiteHadItsAppIsSentBack`.
