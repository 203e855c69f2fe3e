# A revert emptied a key that a Job had filled in a hook's Secret

**Showed** to a tester of the clients, with no fault.

**Cause.** Only ordinary objects kept their filled placeholders.

**Fix.** A hook's Secret is applied without the empty keys that someone else has filled. A ConfigMap's are not spared, since a failed upgrade may have set a flag there.

**Cost.** None.

**Test.** `TestWhatAnEarlierVersionHasLeft/hooks-key`.
