# A fleet file with no key, the API's certificate, and the way to tickets

## The problem
Changing one label needed `authority.key`, because `fleet apply` sent the keys that `init` derived. So the root lived on a laptop.
Reading the code showed the opposite fault too: the ground took any first key for a new site, so a token and a hand-made request could add one.
And operators had to give their browsers an authority that could vouch for any name until the year 9999.

## A fleet file
The client sends the sites with no keys (`message.MembersOf`), and the ground fills in those that it has. Sending the YAML was the other choice.
It would suit `curl`, but has the ground parse megabytes of it, and the simulator write it.

One rule decides the rest: a request is either **endorsed**, by the root's signature on its whole list of members, or rests on a token.
A token adds no site, replaces no key, and cannot force a site off its last bearer. A signature for each new member would have added 64 bytes a site
to every charter. The signature on the list is stored nowhere. It covers addresses and bearers, so an old one cannot be replayed for others.

A token can still cut a link in two steps, as it can with a plan. The checks on addresses are against slips.

**What failed.** The endorsement first went in the query, as the history does. A real ground of 3.1 refuses unknown parameters, so
`fleet apply DIR` broke against it, and no test showed that. It is a header now, and the test of mixed releases applies a directory.

## A directory after a file
The ground refuses a directory that has never described the present fleet. After one file, that is every directory.

| Option | Result |
|---|---|
| Always need `--overwrite` | The check would be off for good |
| A history beside the file | A pipeline's checkout forgets it |
| The ground lists the sites that files changed, and a directory must leave those alone | Built first. It refused a new quota for a site whose `sendAhead` a file had set, and told the user to do what they had just done |
| The ground keeps a hash of each value that files replaced, and a directory may bring none back | Chosen. It costs 9 bytes a value. Only a directory that means to return to such a value needs `--overwrite` |

## Cost
`go test ./internal/ground/amend -bench 20000` drafts one label's change among 20,000 sites, each with a bearer. It took 0.67 s, off the loop,
on three cores of a busy machine. At 10,000 sites it took 1.30 s once members were found by a map, and 0.37 s once `Plan.WithBearers` no longer
sorted a hub's neighbours for each bearer. The earlier searches were not timed. What is left is linear: three fingerprints of the whole fleet, two encodings of each
site, and a route to each and back. The whole fleet is still one record of the ledger.

The whole command was timed with a file of 20,000 sites (3.4 MB), and three real replicas that shared those cores with it:

| | Wall | The client's processor time | The replicas', together |
|---|---|---|---|
| At first | 6.2 to 7.8 s | 5.4 to 6.2 s | 4.4 to 5.2 s |
| With `yamlfile` reflecting on each type once, and not at every key | 4.6 to 5.5 s | 3.1 to 3.5 s | 4.8 s |

Reading and sending 3.4 MB should take well under a second. What stands in the way is that every step handles the whole fleet, from the YAML to the ledger's record.
Each replica counted 17 to 25 long turns of its loop over its start and these changes, and which were the changes' is not known. Sending and storing only the sites that differ would end both.

## The API's authority
A separate authority for the API would need new keys files on the ground. Constraints on the present issuer would make the other replicas refuse one that has moved.
So `ca.pem` is a second certificate for the issuer's own key and name, with constraints, and members keep the first. No leaf changes, so it also works
for a ground that 3.1 installed, or a wiped replica. The command line lifts the constraints, since it asks that authority about nothing but the ground, and a mirror must follow a move.
OpenSSL and Go were tried with it. No browser was.

## An organisation's certificate
`node.yaml` cannot have the paths, since an installed 3.1 refuses unknown keys before it starts its upgrade. The ledger cannot, since TLS comes first, and a token could then name any file.
They are in `tls.yaml`. The three files are read at each handshake, and parsed when they differ. That needs no timer, and no watch that a replaced link defeats.

Choosing by the name alone would break `fleet/env` whenever the certificate covers the ground's own addresses, and lock everyone out when it expires.
So a client that trusts the fleet's authority says so through ALPN. A bad pair is only logged. An alert for one, and for one that is about to expire, is still to do.

## Dry runs
Letting every viewer try one would tell it whether a guess at a secret is right. A new role would leave its holder with no rights on a replica of 3.1.
So it is a flag on a viewer's grant, and only the server's routes that save nothing read it (`server/dry_runs.go`). The ledger's rules do not know of it.
Such a token sends a fixed text for a secret that it lacks, and the ground compares by the fingerprint that the cluster has. A deployer's dry run still fails without the secret, since pipelines rely on that check.

## The metrics' port
Only the ground knows operators' tokens, and its metrics matter most when it has no majority. So there is one token for scrapers, whose hash is in each `keys` file.
Leaving out the named samples for a caller without it would have silenced alerting rules with no sign. A 401 shows as a target that is down.
A fleet that upgrades over its links keeps its files, and so its scrapers. The node's own computer needs no token, since apps there see each other's command lines anyway.
The token is derived from the root, so it cannot be replaced.

## Tickets and rotation
They came next. See [joining](joining.md) and [changing keys](rekeying.md).
