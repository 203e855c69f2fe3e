# A replica without the new key made its site mute

**Found by** the tester of the operator's tools, on real processes. One replica was left out when a key was replaced, and `fleet apply` took the change. When that replica came to lead, nothing that the site signed was believed, and every view called it healthy. It showed on a cluster and on the ground.

**Cause.** A cluster reported only its leader's keys, and the ground asked only the replica that answered. A replica without the key in use signed with an older one, and was as fit to lead as any.

**Fix.** Replicas tell each other how many keys they hold. A cluster reports the fewest, with those of its standbys in reach, and a voter that is down counts as having no new one. The ground checks all three of its own. A replica that lacks the key in use, as after `--revoke-key`, gives way to any that has it, and is named by `alerts`, `replicas`, a cluster's problems and `/healthz`.

**Cost.** While a replica is down, its site's key is replaced only with `--revoke-key`. A replica on 7496711 tells nothing, and is taken to have the key.

**Tests.** `keys_test.go` in `internal/ground` and `internal/cluster`.

**Checked** by a second reader. The simulator revokes only once the check has refused. A check that wrongly finds a key missing now fails its test of two rotations, which passed while it always revoked. In 200 drawn seeds it replaced the ground's key 69 times, and revoked once.
