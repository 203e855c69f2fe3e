# A job still succeeded when its stable address had dropped its bytes

**Found by** a tester of clients and connectors.

**How it showed.** It sent a megabyte to an app that was down; or the receiver restarted halfway; or a later stream arrived.

**Cause.** Loss was noted only where no instance accepted and the client's FIN had come, and any later connection erased the note.

**Fix.** `noteLoss` judges wherever a client's bytes are dropped, and asks the kernel whether the client has closed. Only a client that waited for an answer before it closed is taken to retry.

**Cost.** It [failed some jobs that had retried](stable-address-fails-a-job-that-retried.md).

**Test.** `TestBytesThatAreDroppedAreLostUnlessTheirClientCanTell`, `TestOnlyAClientThatWaitedIsTakenToRetry`.
