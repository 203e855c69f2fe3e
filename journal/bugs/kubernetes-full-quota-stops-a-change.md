# A full quota of objects stopped a change that made none

**Found by** a tester of clients and connectors.

**How it showed.** A change to `Recreate` failed with "exceeded quota".

**Cause.** `couldCreate` expected a conflict of names, and admission comes first.

**Fix.** A refusal only for the count shows the manifest to be valid too.

**Cost.** None.

**Test.** `TestWhatChartsDo`: `counted`.
