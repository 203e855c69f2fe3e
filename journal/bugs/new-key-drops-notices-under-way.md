# After a planned change of a site's key, its notices are dropped until it hears of that

**Open.**

**Found by** drawn seed 7836. A site's key was replaced nine minutes before its crew's override, and its apps stayed down for two hours longer than the links required.

**Cause.** A site signs with the key that its own charter names (`Ring.Sign`), and the ground believes only the key in the newest (`Ring.Verify`). The site's request reached the ground at 13,560 s, and was dropped. The new charter could not reach the site before 17,508 s, so the answer needed a second round trip. With the site left out of the rotation, its apps start at 17,523 s and no promise is broken.

**Fix.** None has been tried. The ground and the relays could believe the previous key until the site has used the new one, unless `--revoke-key` was given. They would all have to learn and keep which of the two was meant, and a mistake would let a stolen key be believed.

**Test.** `TestKnownBugTheOpenSeedsKeepThePromises/7836`.
