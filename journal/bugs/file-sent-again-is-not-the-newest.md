# `outbox get --newest` passed over a file that was sent again

**Found by** a tester of users' data. An app sent A, B and A again with `cp -p`, and `--newest` gave B.

**Cause.** The ground and the client each kept the first of two files with one id.

**Fix.** Both use `api.WithoutRepeats`, which keeps the one with the highest order.

**Cost.** None.

**Tests.** `TestAFileThatIsSentAgainIsListedWhereItIsNewest`.
