# Signed builds, and revoking a site

## The problem
At 25c844c an admin's token alone put a changed program on every node in 27 s, and with an old copy of the public charter it retired a site for good. `cases/lifecycle` has a case for each, and both failed.

## What was built
One kind of record, the statement: a CBOR claim with an SSH signature (`hiddeco/sshsig` on `x/crypto/ssh`). The root's Ed25519 key signs in the same format as a person's, so there is one verifier.

| Question | Options | Chosen, and why |
|---|---|---|
| How do the root's statements reach the sites? | In every signed spec; a notice of their own; in the charter | In the ground's entry of the charter. A spec alone cannot carry a revocation or a stricter `signed`, since a thief leaves them out. Every share of the charter has the ground's entry, and nodes already keep the charter beside their keys. Nodes merge by union, so a later charter takes nothing back |
| What if a signer's grant is behind the intent? | Wait; fail; attach it | The ground attaches it to the spec. A site then needs only the root's public key |
| When do sites start to check? | With the program; at level 3 | At level 3. Before that the ground can return a site to release 2.0, which checks nothing, and 2.0 drops the signature from what it stores |
| Which unsigned programs may still run? | Those that the ground says ran; those that the root lists at the raise; those that the node knows | The node's own knowledge: a `programs` file beside its keys, the program before, or one that another of its group has proved. The ground's word is what a thief has. A list at the raise would make `levels raise` need the offline key |
| Do agents check? | Yes, by the root's key; no | No. An agent already tries only what its controllers have proved, so a check would either pass by that exception or strand it |
| How are overrides signed? | Every subset; each target's spec; the values that each overridden variable may have | The last. It needs neither the ground's labels nor a link. A stolen ground can mix signed values of different overrides |
| `deploy --release N` | Ask the ground for the digest, and sign that | Refused for a signed class, unless the `.sig` file matches or every target has run that upgrade. Signing a digest that the ground names would give a stolen ground the key |
| Where does a privileged app stop? | On receipt; when it begins; at the permit | When it begins, so that it fails with a note, and again at the permit, which no start avoids. The last good version is exempt. The ground's answer to a lost log names a last good version too, so an unsigned one is dropped from it |

A token's retirement now moves the site to `Former` in the ledger, with its key and level, and no longer to the charter's `Retired`. Only a signer's statement adds to that. Nodes of both releases already treat `Retired` as final, so the statement need not travel.

## Found on the way
- **A token could shut a site out without retiring it.** `fleet apply` took any public key with a higher version, up to 2^32, and a replaced key never comes back. The charter file has only a checksum. Replacement keys are now endorsed by the root. The endorsement has its own label: with the ground's, a stolen cluster key would have passed as a ground's.
- `AsStrictAs` is skipped for the first charter, so it would have let a stolen ground drop a `signed` list that `init` installed. The union is made in the ring and in `KeepCharter` instead.
- The same gap let a stolen ground lower the level of a fleet that had never been amended, and so turn the check off. A node that has once seen itself at level 3 now checks for good, and notes that in `programs`.

## Left
- A site that returns from a retirement has lost its pairs. Its apps are listed as ones that the ground has no record of, until they are deployed again. Keeping the pairs would also keep their releases, which retention means to free.
- The simulator draws unsigned upgrades from a stolen ground, and the checker fails any node that chooses one. It draws no signed privileged apps, grants or retirements. Those have directed tests only.
- Below level 3 a retirement is still for good, since a 2.0 replica would drop `Former`.
- Checking was not timed. It is two Ed25519 verifications for each start of a privileged app, in a fleet that asks for it.
