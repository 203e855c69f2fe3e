# An election ended a survivor's trial, and stopped the ground

**Found** by running `TestATrialDoesNotEndWhileTheGroundCouldNotBearARestart` while its processes were stopped at random for up to 3 s. Replica 2 was dead and replica 0 was on trial. Replica 1 lost its leader for a moment, and replica 0 restarted. The ground then waited for the dead replica, or for a vouching.

**Cause.** A candidate counted as needed only if exactly one other replica was ready. With none, or if it was not ready itself when its upgrade was withdrawn, the group was taken to be down already. But an election looks the same.

**Fix.** A candidate ends its own trial only while both others are ready.

**Test.** `TestAnElectionDoesNotEndTheTrialOfOneOfTwoSurvivors`.

**Cost.** In a group that really is down, a withdrawn trial lasts until the group is back or the trial's deadline passes.

**What that left,** found by the tester of the ground's fixes. With the other survivor frozen for over a minute after the deadline, the candidate had no leader, stopped saying that it was needed, and was ended. One that has been ready now goes on saying so while a member is out of reach, for up to six hours since it was last ready. The bound is for a program that has broken its own network, which looks the same, and which is now given up that much later. `TestACandidateWithNoLeaderIsNeededOnlyWhileAMemberIsMissing`.

**Run** again with the tester's script, by a second reader. After a freeze of 70 s the candidate is still on trial and the ground answers; at 422ef61 it does not.
