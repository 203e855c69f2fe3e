# A secret from two deploys ago was not masked

**Showed** to the tester of the runtimes' fixes, and was kept as a known bug. An app printed a secret that it had stored. Two deploys later, and after a restart of its agent, the log showed it.

**Cause.** The agent remembered four sets of secrets in memory only, and a permit brought those of the last two good versions. Any two deploys pushed a secret out of those.

**Fix.** The app's record keeps the last four sets that differ in their values, sealed, until a purge. Those of a failed generation count too, since it has run. Each permit brings them. The keepers hold them too, since a tester's lead, and then a test, showed that emptied controllers forgot a removed version's.

**Cost.** A record, and the keepers' value, grow by up to four sets, each of at most 16 KiB. The leader opens them at each start and each new generation. A fifth change of secrets pushes the first out.

**Tests.** `TestASecretOfTwoGenerationsAgoIsMaskedAfterAReboot`, `TestDeploysThatKeepTheirSecretsPushNoFormerOneOut`, `TestAPurgeForgetsTheFormerSecrets`, `TestFormerSecretsOutlastTheControllersDisks`.
