# Keys that never need a round trip

## The problem
A cluster may be silent for 400 days, and boot with its clock in 1970. In that time the ground's key may be replaced
more than once. The first intent that then arrives must be accepted, with nothing asked back. Relays carry everything
and are not trusted. Anything with an expiry date, a handshake or a revocation query is out.

## Options for replacing the ground's key
These were reasoned about, not built side by side: they differ in what an attacker can do, not in any figure.

| Option | Charter grows by | A stolen old ground key can | Verdict |
|---|---|---|---|
| A chain, each key signing the next | 96 B a rotation, for ever | Fork the chain for any cluster that has not caught up, and own it for good | The first plan; dropped |
| Every version derived from one seed on the ground | nothing | Compute every later key | Rotation in name only |
| An offline authority endorses the present key and its version | 64 B, once | Forge until the new charter arrives, and no longer | Chosen |

With the authority, a cluster that missed three rotations needs only the newest charter
(`TestAClusterThatMissedRotationsCatchesUpFromOneCharter`). The cost is a file that must be kept: without
`authority.key` the fleet runs on, but gains no site and replaces no key. A certificate authority's key needed that care already.

## One secret, everything derived
All keys come from the authority by HKDF, with the node number and a version in the purpose. The alternative was random
keys kept in a directory. Deriving made three things fall out:

- `init` can be run again at any time and gives the same keys, so adding a site or replacing a machine is the same command.
- Rotation is a number in `fleet.yaml`.
- The hosts of a shared lab run work out the same fleet from one secret, without talking.

It also means that a node number is an identity. `init` refuses to give a known number to another name.

## A wrong first guess: rotating link keys with signing keys
The first sketch replaced a site's X25519 key together with its signing key. On paper that deadlocks: the charter that
announces the new key must cross a link encrypted under it, and a cluster behind that one relay can never read it.
So exchange keys do not rotate. A link key only keeps strangers off one hop, and every notice is signed end to end regardless.

The same trap exists for signing, in a milder form: a replica that signs with a key before the charter names it is
ignored by everyone. So a site holds all its versions, and signs with whichever its adopted charter names.

## Certificates
They hold from 1950 to 9999, so no clock can invalidate them. They use P-256, since browsers take no Ed25519 certificate
and the ground serves a console. Each site has its own issuer, so a stolen machine's certificate opens no other site.
Members check one fixed name in place of a host name, so addresses can change without new certificates.
