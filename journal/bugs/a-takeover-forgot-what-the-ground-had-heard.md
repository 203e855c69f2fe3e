# A takeover forgot what the ground had heard

**Showed** to testers of sites and of restores. A hold, a revert or a retirement was lost when a standby that had been off took over, when a site was put back from images, and when a site lost its disks after a restore of the ground.

**Cause.** The ground answered from the site's last report. By then that was the forgetful site's own, or a vouching had cleared it. A site that knew of no keepers also ignored the answer's holds.

**Fix.** The ledger keeps the holds and duties apart, with those from before the site's last epoch. A site with a gap in its memory cannot turn a failure into a success. The site takes up the holds and the failure that it missed, and raises `data-lost` for a replica that went back to a retired machine.

**Cost.** One small record for each site that has had a hold or a duty. Until the ground has answered, the site goes by what it remembers.

**Test.** `TestWhatTheCrewDidOutlivesAVouchingAndAForgetfulReport`, `TestAStandbyLearnsFromTheGroundWhatTheCrewDidWhileItWasOff`, `TestAHoldReturnsFromAGroundThatKnowsNoKeepers`.
