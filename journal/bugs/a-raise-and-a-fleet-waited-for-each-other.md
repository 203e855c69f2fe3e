# A raise and a fleet waited for each other

**Showed** to a tester of restores. The backup was from before the raise, and the fleet file needed level 3.

**Cause.** A ground that is behind its files refused every change but `fleet apply`.

**Fix.** It takes a raise too, and keeps that charter from the sites until the fleet is applied.

**Cost.** Secrets then wait until the relays are raised too, or for `keys resume`, since no site can be asked through a relay below level 3.

**Test.** `TestAGroundThatIsBehindItsFilesCanBeRaisedAndSpreadsNoCharter`.
