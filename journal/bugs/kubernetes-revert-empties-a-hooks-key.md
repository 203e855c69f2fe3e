# A revert emptied a key that a Job had filled in a hook's Secret

**Showed** to a tester of the clients, with no fault.

**Cause.** Only ordinary objects kept their filled placeholders.

**Fix.** A hook is applied without the empty keys that someone else has filled.

**Cost.** None.

**Test.** `TestWhatAnEarlierVersionHasLeft/hooks-key`.
