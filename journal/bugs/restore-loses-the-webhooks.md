# A restore on new computers lost the webhooks

**Showed** to two testers at 4.0, after `keys revoke ground --superseded`. No alert was posted again, and nothing said so until one was due.

**Cause.** Webhooks are sealed to the ground's key, which was sealed only to the replicas' `own` files. No backup has those.

**Fix.** The ground's drawn keys are sealed to the root too. A replica hands it those that 4.0 drew. `keys approve` opens them with `authority.key`, and seals them to the replicas that it approves. A webhook that cannot be opened raises `webhook-failing` at once. Sealing webhooks to the derived key was simpler, but a revoked replica's thief could then read later ones from a backup.

**Cost.** One more box with each of the ground's keys. `authority.key` opens the ground's traffic also after `--superseded`. A backup that 4.0 made has no such box, unless a site gives one back.

**Test.** `TestTheRootBringsTheGroundsKeysToNewComputers`.
