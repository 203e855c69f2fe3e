# A replaced kubeconfig was not used until the agent restarted

**Found by** a tester of clients and connectors.

**How it showed.** Deploys went on failing as the former user.

**Cause.** The file was read again only after an outage.

**Fix.** So it is after a refusal, if it has been written since.

**Cost.** None.

**Test.** `TestAKubeconfigIsReadAgainAfterARefusal`.
