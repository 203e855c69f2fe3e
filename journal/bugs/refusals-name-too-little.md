# Audited refusals named no token, machine or purge, and a steering no cluster

**Showed** to a tester of the console.

**Cause.** A refusal outside the ledger kept only the action, app and targets. Inside it, the entry left the rest to a generation that was never saved.

**Fix.** Both take those from the request.

**Cost.** Below level 3 the ledger's own entries stay as they were, since an older replica writes them too.

**Test.** `TestARefusalNamesTheTokenMachineOrPurgeThatWasTried`.
