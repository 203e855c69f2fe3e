# A repeated deploy of an image was refused once no cluster had its label

**Showed** to a tester of containers, with no fault. Charts and native programs had it too.

**Cause.** The command first asked for its targets' architectures, and gave up when there was no target.

**Fix.** With a request id it goes on, and the ground answers from its record, or refuses.

**Cost.** Such a repeat pulls every platform of an image.

**Test.** `TestADeployIsRepeatedOnceNoClusterHasItsLabel`.
