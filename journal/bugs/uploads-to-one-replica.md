# A deploy uploaded to one replica three times

**Showed** twice in the fault run, seed 913579: while one ground replica's reads gave EIO, `deploy` exited 1 with "upload it first".

**Cause.** By reading, since the log does not say where each round went: that replica stores a release and cannot read it back, and each of the client's three rounds began there.

**Fix.** Each round begins with the next replica.

**Cost.** A second round sends whatever that other replica lacks.

**Test.** `TestADeployUploadsToAnotherReplicaWhenOneLosesItsRelease`, on mock replicas.
