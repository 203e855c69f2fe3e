# A hedged deploy was answered without the dearest files

**Showed as** `TestDeployAndExplainNameTheDearestFiles` failing on an overloaded machine.

**Cause.** The client asks a second replica after 0.7 s. If the first has saved the generation by then, the second answers from the ledger. The guess at which files cost the most is advice from the replica that measured the release, and was kept out of the log.

**Fix.** The guess travels in the command, and each replica remembers the last 256 in memory. Measuring again would not be enough, since the second replica may not have the release yet.

**Cost.** A few file names in each deploy's command, which 7496711 ignores. The stored state is unchanged, so a replica that has since restarted may lack the guess.

**Tests.** `TestEveryReplicaNamesTheDearestFilesOfADeployThatAnotherSaved`. The test that failed lets the client hedge again.
