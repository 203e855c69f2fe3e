# A forecast called a patch's own parts earlier versions

**Showed** to two testers. An app's only release "waits behind up to 16.8 MB of earlier versions".

**Cause.** The outlook took all of a job's patches but the last for earlier versions, and each part is a patch to it.

**Fix.** A job says how many of them belong to its last. It costs nothing.

**Test.** `TestAPatchsOwnPartsAreNoEarlierVersions`.
