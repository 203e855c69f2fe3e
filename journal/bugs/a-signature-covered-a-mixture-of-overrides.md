# A signature covered any mixture of its overrides' values

**Showed** among the known issues. A stolen ground could run a signed app with one cluster's variable beside another's.

**Cause.** The signature listed each variable's values by themselves.

**Fix.** It also has the overrides' order and conditions, with numbers for names. A site searches for a cluster to which the file would give exactly those values.

**Cost.** About 15 bytes for each override, if two or more variables vary. A signature that 3.0 made, or a site on 3.0, still allows a mixture. Revoke its signer to void it.

**Test.** `TestASignatureCoversNoMixtureOfOverrides`, `TestASignatureCoversExactlyWhatItsFileGivesSomeCluster`. `TestKnownBugASignatureOfThreeCoversNoMixtureOfOverrides` shows what is left.
