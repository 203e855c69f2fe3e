# Joining with a ticket

## The problem
Every node's key came out of `init`, so a new site or a spare needed the root key and a courier. [The keys themselves](rekeying.md) have their own entry. This one is about what people touch, the ledger, and the LAN.

## A site with no key yet
`fleet apply` comes before `ticket`, and a token must not be able to add a key.

| Option | Result |
|---|---|
| Keep the site out of the charter until its ticket | Its contacts could not be applied, and `clusters` would not list it |
| Zeros for its key | They are a point of small order, for which anyone can sign |
| The ground draws its first key | It would have to keep that secret until the ticket came |
| **A point that comes from a hash** | Chosen. Nobody has its secret, so the first ticket is an ordinary change of key. Only sealing a secret is refused |

The first version took any entry with that point for keyless. A hand-made request could then have put a key of its own beside it, for the hops.

**What failed.** A ground that was restored from before a ticket added the site again with no key, and nothing ever brought the ticket back: a site with its first keys says no hello.
Putting each grant in the charter would have taken a site's entry from 270 to about 700 bytes. Having every site show it unasked would have had each relay repeat all its sites' to the ground.
Now a node that has no key for a peer says so in its hello, and the peer answers with its ticket.

## Statements in the ledger
Each site has one record. Signatures are checked off the loop, on a snapshot, and the command carries the revisions that it saw: the fleet's, the ground's roll's and each site's. One that was overtaken is drafted again.
Checking inside the ledger would have needed no revisions, but a change of signer would then check every site's on the loop.

Three replicas, the client and a site shared three cores of a machine under a load of 35. The fleet had 10,000 sites that had joined by ticket. Each row is three runs, but for the last three:

| | Wall | The replicas' processor time |
|---|---|---|
| `fleet apply`, with one more site | 1.10 to 1.59 s | 1.1 to 2.8 s |
| Its first `ticket` | 0.43 to 0.69 s | 0.8 to 1.6 s |
| `join` | 0.02 s | 0 |
| All three | 1.55 to 2.31 s | |
| A further ticket, which writes only that site's record | 0.10 to 0.11 s | 0.1 s |
| `keys rotate` of one site | 0.38 s | 0.7 s |
| `fleet apply` of the 10,000 | 2.0 s | 3.1 s |
| `ticket -l` for all of them | 11.8 s | 11.3 s |

So the goal of 2 s was met in one run of three, and missed by 0.03 s and 0.3 s in the others. A ticket needs two signatures and one sync on two replicas, a few milliseconds.
A node that joins costs the ground one record. **A new site still costs work that grows with the fleet:** the file is read and sent whole, and the charter is one record, which both steps rewrite.
Even a further ticket indexes the whole charter to cut one share. A record for each site in the fleet too would end all of that. The ground lists a new member 5 s after it starts.

## The LAN
A node that joins shows a certificate of its own key, with its grants in an extension. The hard case is a site that `init` wrote, whose agents have only a certificate of the site's issuer.

| Option | Result |
|---|---|
| Each such agent makes a key, which a controller grants. The certificates end with the derived key | Not built. 10,000 grants would cross the link, an agent that the ground had not heard would be cut off by the first revocation, and one that was wiped back to 3.1 could not get its upgrade |
| **A certificate is good until it is revoked by name** | Built. It costs no traffic. `authority.key` can always make one, but it can grant anything anyway |

A node with both shows the certificate to whoever knows the issuer, so 3.1 sees no change. A controller that joins learns the issuer from the members' grants, or from its ticket, and believes it only about agents.
The ground admits no granted key at all. Its port is public, and a stolen signer could otherwise have made itself a replica with no token.

A review found that a revoked node could show the root's revocation of the signer who had revoked it, leave out the renewal, and be admitted again. A signer's revocation is now taken from no handshake, and from no agent.

It also found that the LAN believed whichever derived key the charter named, so a stolen ground could have made itself a controller. A node now takes only the version from the charter, and the key from its own file.

And a stolen ticket could grant an honest node's key again, with no place. A node's key now signs its own grant too, which costs 68 bytes.

After `--superseded`, an agent kept asking on a connection that its controller had opened under the old key, refused each answer, and so fetched no release. The tests' small sites have both in one process, and missed it. A client now drops its connections at any news of keys.

Agents and standbys hear no link, so members pass statements over their sessions. Agents are sent nothing until a signer has said something about their site.

## Founding
A new site's controllers need the marker that founds their group. Without it they took themselves for a site that had lost its disks, waited for the ground, and would have failed a first deploy's hook as unknown.
With it, a site that really has lost them could run a hook twice. A ticket cannot know which it serves. It founds only if the ground had never heard the site, for 90 days, and once for each place, which `join` notes in the file.
A copy that is used in those days after a total loss still needs `--again`.

That was tried on real processes: a site ran two generations with hooks, lost every disk, and joined from an unmarked copy. Whether the wipe came at once after the report or 20 s later, no hook ran again, the app returned, and `cluster-went-back` was raised. So only a hook whose end the ground has not heard of can repeat, as after an image is put back.
The one default that ends it is never to found. Every new site's first hook would then be barred, since it was sent before the ground heard the site, unless the ground held it for a round trip. Over a one-way link it would never run.

## Numbers
The leader numbers a machine that asks with a ticket. Letting the site raise its own count of machines was not built: the next charter's count would retire that machine, with its data.

## `init` stays as it was
The plan had `init` make tickets and join its nodes. Instead its derived key serves as the site's first ticket, and each member grants itself a key at its first start. So a fleet of 3.1 and a new one take the same path, and the lab on many hosts needs no shared file.
The price is that little could be deleted. `keyVersion`, `lanKeyVersion`, `--revoke-key`, the issuers and the introductions all serve sites below level 4, or the ground's own computers.

## Replacing a signer
There is no default for what is renewed. A thief's ticket reaches the ledger with no token, through the site that it joins, so renewing all would trust it. Renewing nothing would cut sites off.

## Under faults
`test/faults/run keys`, seed 373188, 200 s: 775 operations, 164 faults, 16 rotations of the ground, a relay and two clusters, 12 revocations, and 4 thefts whose disk then ran at its site's address. Every promise held. After the fixes from the review, so did they with seed 739712: 678 operations, 163 faults, 17 rotations and 4 thefts.
