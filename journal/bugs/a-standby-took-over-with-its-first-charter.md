# A standby took over with the charter of its installation, and was cut off for good

**Found by** a tester of the operator's tools. It lacked a bearer that had been added, or called a ground that had moved.

**Cause.** Only a voting controller runs the store-and-forward node, which keeps the charter.

**Fix.** A standby asks each other controller for its next charter, and keeps that beside `node.yaml`.

**Cost.** One request a minute to each. A standby that was off for the change, and takes over before it has met another controller, still needs `init`'s new `charter` file.

**Test.** `TestASecondComputerKeepsTheCharterThatTheFirstIsSent`.
