# A repeated deploy failed once its label had gone

**Showed** to a tester of connectors.

**Cause.** The command read its targets' status before it sent the request id.

**Fix.** With `--request-id`, a want of targets is left to the ground.

**Cost.** With that flag, a misspelt target is refused only after the artifact is read.

**Test.** `TestARepeatedDeployGetsItsAnswerOnceItsLabelHasGone`.
