# A retired relay could introduce itself to a site with new files

**Showed as** a test, written in a review of introductions.

**Cause.** Only the ground's charters listed retired sites. One from `init` did not, so a site that was installed or reinstalled after a theft
took the stolen relay's introduction, and from it an older charter in which that relay is still a member.

**Fix.** `init` lists the sites that its directory once had in the charters of relays and controllers. The ground's first charter replaces that list.

**Cost.** A site that was installed while a relay was left out by mistake does not take that relay's introduction. A site that was away for both the relay's
addition and its retirement still does, as one that missed only the retirement still hears it.

**Test.** `TestASiteWithNewFilesMeetsNoRelayThatHasLeftTheFleet`.
