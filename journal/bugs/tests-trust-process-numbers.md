# A test took a stranger for an instance that had ended

**Showed as** `TestAReleasedFleetUpgradesAndGoesBackInMidRollout` reporting that an upgrade had "changed the instances from [3905 6817] to [4135 3905 6817]".

**Cause.** Instances note their process numbers, and the test asked only whether each number was in use. A machine with 32,768 of them goes through all in a minute of these tests, and threads take them too. 4135 had been a replaced instance's.

**Fix.** An instance counts as living only if its number leads a session whose directory is the test's. The test of `lab up` compares start times, and no test signals a command that has ended.
