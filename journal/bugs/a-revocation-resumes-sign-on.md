# After a restore, revoking one group let all the others sign on

**Showed** to the tester of the operator's tools. After a restore, `sso revoke interns` ended the suspension of single sign-on, and a group that had been revoked since the backup signed on and deployed.

**Cause.** Every change of the settings ended the suspension, which was meant only for a repeated `sso enable`.

**Fix.** A change of roles keeps it. The proposer sets the client's id aside in the command, so a replica on 7496711 stores the same record.

**Cost.** The command has one more remark.

**Test.** `TestAChangeOfRolesLeavesSignOnSuspended`.
