# A shelved site missed a vouching

**Showed** to a tester of the fix that shelves a retired site. After a restore its status was old, and `--release running` took it back.

**Cause.** A vouching cleared the reports of the present sites only.

**Fix.** A site that returns loses its report too, if there has been a vouching since it left.

**Cost.** None.

**Test.** `TestASiteThatWasRetiredAtAVouchingIsUnheardOnItsReturn`.
