# `audit` and the console hid what a refused request had named

**Showed** to a tester of clients. A refused purge read as a plain removal, and no token or machine was named, though JSON had them.

**Cause.** Both put the refusal in the place of the entry's detail.

**Fix.** They show both.

**Cost.** None.

**Test.** `TestTheAuditLogShowsWhatARefusedTeamTried`.
