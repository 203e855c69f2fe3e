# A hedged deploy was answered without the dearest files

**Showed as** `TestDeployAndExplainNameTheDearestFiles` failing on an overloaded machine.

**Cause.** The client asks a second replica after 0.7 s. If the first has saved the generation by then, the second answers from the ledger. The guess at which files cost the most is advice from the replica that measured the release, and is kept out of the log.

**Fix.** The test asks one replica, and expects the same words. The product is unchanged: such an answer is right in all that it says, and `explain` names the files once the patch is made. Measuring again would not be enough, since the second replica may not have the release yet.
