# A query with two values of one label kept only the last

**Showed** to a tester of connectors.

**Cause.** They were read into a map.

**Fix.** It is refused, as on the command line.

**Cost.** None.

**Test.** `TestAQueryLosesNoTargetThroughABalancer`.
