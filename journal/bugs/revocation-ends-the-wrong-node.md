# A revocation threw out a replacement, or left the stolen node a member

**Showed** to the tester of keys at 4.0, in six ways:

- Revoking a dead replica or controller shut out its replacement. With two, the ground or the cluster was down.
- An image from before `--superseded` was a member again, and ran the next secret.
- `keys revoke SITE/machine/1` revoked the agent that had joined under that name, and `init`'s could no longer be named.
- Revoking a joined controller, or a crew's ticket, did not list the nodes that stayed good.

**Cause.** Commands revoke keys, but the LAN admitted `init`'s nodes by a certificate that every copy of a directory shares. Names were looked up among keys first. The list was of the change's own grants.

**Fix.** [Members are admitted by key](../admitted-by-key.md) once a revocation has to tell copies apart. `Roll.RevokeNamed` gives a name one holder or refuses it, and `SITE/init/machine/N` names `init`'s. `Roll.EffectOf` lists every node that is good afterwards.

A ticket also names `init`'s issuer after the last of its controllers is revoked. Controllers that joined then had refused `init`'s agents.

**Cost.** A site's sessions begin again at its first revocation. A pending controller is off the LAN until it is approved.

**Test.** `TestTheLANAdmitsThoseWhoseKeysAreGood`, `TestANameMeansOneNodeAndTheOthersAreListed`.
