# The LAN admits by key

## The problem
A member that `init` wrote has a certificate for its place, and a key of its own. A dead computer, its replacement and a thief's copy all have the same certificate. Release 4.0 admitted by that, so ending it shut out the replacement, and leaving it let the copy in.

## The rule
A node that wants keys asks for them, in the way that a joined node always has: it dials another name, and names no issuer. Release 4.0 answers that too.

| Site | Asks for keys | Until |
|---|---|---|
| A cluster | Once its derived key has ended. `init`'s agents never do | For good. Agents that `init` wrote keep their certificates |
| The ground | Once a replica's certificate is revoked | Its `lanKeyVersion` is raised |

A member with no good key asks for none, and at the ground takes even a revoked certificate. After a restore on three new computers all are pending, and only their group can take the approval.

## What else was weighed

| Option | Verdict |
|---|---|
| Never end a certificate that a replacement shares, and change nothing else | The copy stays a member. Kept only below level 5, with a warning, since 4.0 would refuse the replacement |
| End every member's certificate with `--superseded` | Nodes of 4.0 would refuse each other, also after a wipe back to that package. It would not mend a site that did that step under 4.0 |
| Show the key whenever the node's own certificate is revoked | A replica that was off does not know that, and the one with the highest number dials nobody, so it would never learn. Kept only as an addition on clusters: the drawn histories found an approved member that a pending one refused |
| Have the ground ask once its derived key has ended, as a cluster does | One old computer and two new ones could then form no group after a routine rotation. The manual's steps after a theft raise `lanKeyVersion` anyway |

The drawn histories also found that a ground which asked still took the certificates that were not revoked, so a copy could leave its key out. It now takes none.

## What remains
A tester installed all three controllers again after a routine rotation. `init`'s agents refused them, so they had no keepers, formed no group, and could not tell the ground that they were pending. Those agents now go by certificates, as under 4.0, so a copy that is not revoked by name can give them orders from a controller's address. A first try had them ask for keys once any member was revoked, and the tester cut the site off again after a routine replacement. Both were first taken for a wait without end, and proved afterwards to last 10 to 13 minutes. So strict agents would cost only that delay, and the choice is worth weighing again. From level 5 a cluster's shared certificate is therefore ended too, and the replacement shows its key. Letting a controller with no group send hellos would let agents be strict, and was not built.

A controller that is wiped back to a package before 4.0 can show only its certificate, and the first version kept it out for good: `TestAFleetFromBeforeTicketsComesToThemOverItsLinks` hung. A node whose own package is that old now takes certificates too. It still asks for keys, so an image is refused there, and only a thief who leaves its key out is not.

After a replica has been revoked, one old computer and two new ones refuse each other, until `lanKeyVersion` is raised. Nothing but the root can tell those from two stolen copies.
