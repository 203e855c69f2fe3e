# The `fleet apply` of a restore put a key in force that its site lacked

**Showed** to the tester of the operator's tools. With a cluster's new `keys` still on their way, the ground was restored. The `fleet apply` that a restore needs exited 0, the cluster was cut off, and the old key could not come back.

**Cause.** A vouching forgets all reports, and a site with no report passed the check of its keys with a warning.

**Fix.** After a vouching, such a site's key is replaced only with `--revoke-key`. The ground cannot tell a key that is pending from one that was applied after the backup, so a person decides.

**Cost.** Restoring a backup from before a key's replacement takes that option. The simulator's admin gives it when asked. A second reader found that too lenient, so it now does so only after a vouching, once, and for the site that is named.

**Test.** `TestAfterAVouchingTheKeyOfAnUnheardSiteIsReplacedOnlyIfThatIsMeant`.
