# A hook's Job waited for a custom object that came after it

**Showed** to a tester of the clients, with no fault.

**Cause.** Among equal weights, custom objects came after every Job. Helm goes by name.

**Fix.** Their names decide between a custom object and a Job.

**Cost.** A chart that relied on the old order needs weights, as it does under Helm.

**Test.** `TestWhatAnEarlierVersionHasLeft/by-name`.
