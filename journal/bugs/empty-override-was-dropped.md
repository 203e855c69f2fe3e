# An override of `resources: {gpu: 0}` was dropped

**Found by** a tester of pipelines, with no fault. The app never started on the site that has no GPU. `machines: {}` was dropped too.

**Cause.** An empty value could not be told from a missing one.

**Fix.** Reading a file sets `Override.NoResources` or `AnyMachine` for an empty value, and `get` prints that again. JSON says it only by those flags, so a program that sends empty values keeps its meaning.

**Cost.** Such a file needs the ground at level 3, since an older replica would store it without the flag.

**Test.** `TestAnOverrideMayReplaceAValueByNothing`.
