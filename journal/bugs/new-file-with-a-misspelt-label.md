# A new file whose label picked no cluster was `unchanged`

**Found by** a tester of pipelines, with no fault. Another set had deployed the app, so the refusal was lifted as for a fleet that has lost a label.

**Cause.** `Set.Retargeted` was false for a file that the set had never applied.

**Fix.** Only a file that the set has applied with the same targets may pick nothing.

**Cost.** None.

**Test.** `TestApplyRefusesTargetsAndWavesThatPickNothing`.
