# A drain stopped the only good instance too soon

**Found by** the tester of the core. The replacement was healthy for a few seconds and then died. By then the old instance had been stopped, and the drain had answered "done".

**Cause.** The rule that trims instances beyond `replicas` counted every healthy one, so an unproven replacement made the proven one surplus.

**Fix.** A replacement counts only once it is proven.

**Cost.** A drain takes `minHealthy` longer, as its help always said.

**Test.** `TestADrainedInstanceStaysUntilItsReplacementIsProven`.

The fix's tester found the same under a hook or the crew's hold, which heal by another path. That waits for the proof too (`TestADrainedInstanceStaysUntilThenUnderAHookToo`).
