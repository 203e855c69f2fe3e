# One key for each site, drawn by the ground

## The problem
Every key followed from the root, all members of a site had the same one, and none could be changed without a visit. A hop's key could not be changed at all,
since the news would have had to cross the link that needs it. [Tickets](keys.md) give each node a key of its own. This entry is about what those keys are used for.

## The rule
`signing.Roll` reads one site's statements: **a key is good if a good key granted it, and no good key revoked it.** The root grants signers, a signer tickets and members,
a ticket members, and a member its own successor. The rule was searched in a model first, which refuted ten shortcuts. Nine are avoided here. The tenth, renewing a replaced signer's work in a second statement, is avoided only for the ground: one statement for 40,000 sites would be in every hello.
The ledger takes them together, and a hello has the addressee's. But a thief can replay the signer's end alone, and a site then goes by its earlier keys, or has none, until it next hears a neighbour.

## What traffic is encrypted with

| Option | For each message | State | Result |
|---|---|---|---|
| Each sender draws a key, and announces it in a hello that is sealed to every member of the receiver. This was the plan | Nothing | A hello for each pair and leader, which must arrive before what it opens, and outlive that in every queue | Not built. A new leader of the ground would sign 40,000 hellos. A controller that joined later could not open the secrets sealed before it, so each secret would need sealing again |
| Each notice wraps its key for every member | 16 bytes a member, and a chain of grants | None | Not built. That is a fifth more on a report, and four exchanges of keys for each site where there was one |
| The signer draws the site's next key as it revokes | Nothing | One key | Not built. A member that joins afterwards with an old ticket needs a signer again, and ordering the keys of two signers needs a rule |
| **The ground draws one key for the site, and seals it to the good members and inboxes** | Nothing | One key, in the site's entry of the charter | Built |

Members' own keys only decide who is given the site's. So notices, hops and secrets have the formats and the cost that they had, and a new leader has nothing to announce.
The charter's slices already repeat until they are confirmed, and reach just a site's neighbours.

A site begins with its **origin**: the derived key, or one that follows from its first ticket's inbox. Until something is revoked or rotated, nothing about it is in the charter,
and no hello is sent. A member that joins under a good inbox is covered already, so a join changes no charter and no other site's files.

The ground's `locksmith` draws a key whenever the one in use is older than a revocation or a rotation, or has not been sealed to every recipient. It forgets the secret at once.
The version follows its clock, so a restored ground's next key outranks those that it forgot. A key counts only while the replica that drew it is good, so a stolen replica's fall with it.

Secrets are never sealed again. A member seals the site's earlier keys to the present recipients instead, in one **handover** for all of them. That also lets a spare join with the link down.

## Hellos
A hop's key follows from the two sites' keys, so a change breaks the hop. A hello mends it. It is in the clear, has only statements, and is said until the peer is heard under the present key.
A hub also sends one back to wherever a datagram that does not open came from, since it has no other address for a site behind a NAT. That answer is limited to ten a second.

`go test ./internal/protocol/keys -run KeysCost -v`, with three members and two replicas. The window is four minutes at 22 kbit/s, 660,000 bytes, and nothing is heard in it, which is the worst case.

| | A hello towards the site | Hellos in the window | The site's entry in the charter |
|---|---|---|---|
| With its first keys | 0 | 0 | 0 |
| After a rotation | 1,318 B | 4,086 B, 0.6% | 1,977 B |
| After a revocation too | 2,035 B | 6,369 B, 0.97% | 4,177 B |
| After the ground's rotation too | 2,650 B | 5,476 B, 0.8% | 4,952 B |

Over a link that works both ways, one hello is sent for each change or start. A site tells the ground of three members in 1,367 bytes, once.
A hello grows by about 450 bytes with each revocation at the site or the ground, and a longer one is repeated more seldom. Past 3.2 kB, the two that begin a deaf window pass 1% of it. Nothing prunes them yet.

## The ground's benchmark
`lab ground --sites 1000 --apps 20 --windows 12 --phases release,failover --repeats 2` ran three times for each commit, in turn, all on four cores of a machine under a load of 50. Its stand-ins change no key.

| | Processor seconds, stand-ins included | An urgent rollback on the wire after a change of leader, slowest of each run |
|---|---|---|
| Before (75c3cf3e) | 123, 114, 148 | 333, 457, 565 ms |
| After (b4e46744) | 125, 113, 111 | 457, 361, 853 ms |

Neither difference is beyond the noise. A quiet machine was not tried, nor 40,000 sites, nor a wide fleet whose sites have all been rotated, which has 1.8 kB more of charter for each.

## What the histories found
`history_test.go` plays up to 14 events on real rings: joins, wipes, thefts of members, replicas and the signer, revocations, rotations, restores of either end, replays of any subset of all statements, and contacts one way.
The first 300 had 19 failures. After the fixes below, `-histories 20000 -first-history 100000` had none. It excuses what the last list says of a stolen signer and a forgetful ground.

| What was wrong | Now |
|---|---|
| A hello brought a member the new key ahead of the revocation. The member took the stolen inbox for a recipient that lacked it, **and handed it over** | A key lists the revocations that it was drawn after, and is handed on only by a member that has them all |
| A member had a second revocation and not the first, which had granted a survivor. It refused the key, so the slice that would have mended that never came | A hello has all that good signers have said of the addressee |
| A site refused a key for a reason that the ground did not know, and its hello gave only a part of that | A node that lacks its key says all that bears on it |
| Only the leader handed earlier keys on, and it may lack one that a follower has | Followers do so five seconds later |
| A signer's grant of a key replaced the ticket's, which was then lost if that signer was a thief | Both are kept |

Two more were found by reading. Earlier keys were first sealed to the site's next key, which the ground has seen, so a stolen ground could have opened every secret in its ledger. They go only to members and inboxes.
And a stolen ground could name a key of its own as a site's derived one, and grant itself a member with it. A node hands nothing over under an origin that it has not been installed with, unless the root has endorsed that.

A review found two more. An SSH signature has fields that it does not cover, so anyone could multiply a statement that it had overheard until hellos were too large to send. Only the plain form counts now, and one for each claim and signer.
And a stolen signer could grant itself a member of the ground through a hello, and so be the ground with no token. Only the root grants and revokes there. A signer alone can still join any other site, or shut one out, until it is replaced.

On real processes, a deploy straight after the ground's new key did not arrive in three runs of four. It overtook the slice that had the key, was dropped, and would have been repeated only once its answer was overdue.
A node now keeps the last megabyte of notices that did not verify, and tries them again when a key changes. Four runs of four then took 2 to 3 s. The simulator had passed, since it only came late.

Among 10,000 sites, a secret that was deployed straight after a revocation was sealed to the stolen key in two tries of six, since so large a charter reaches the ring off the loop.
The ground now answers "unavailable" for a site whose statements the ledger has and the ring lacks, and the client asks again.

## What the simulator found
`lab sim --draw` changes keys in 15% of its seeds, among all other faults. Its radio seals nothing, so `hops.go` marks each bundle with its hop's key, drops one whose mark differs, and carries the real hellos.
With that share raised to every seed, 560 seeds had four failures.

| Seed | Cause | Now |
|---|---|---|
| 1138 | A standby took over with the site's present key, and not the one before. It failed a generation whose secret it could not open, and passed over notices for good | The generation waits, with a note. Notices are read again when a key comes. Saved as 61001138 |
| 1163 | `keyVersion` was raised after a revocation. The site's list of ended keys then named another derived key than the ground's, so it refused every new key | One mark stands for every version. Saved as 61001163 |
| 2154 | A cluster's only relay was replaced, and had no key until the ground's next contact. The cluster's request for an epoch missed a window, which is more than the checker allows | Not changed. A replaced relay is as good as down until it is heard from the ground, and the checker counts no relay's outage |
| 2170 | It fails with no change of keys too | |

Later, seed 73401336 joined the first of a site's two computers again, and a secret from before that never opened. A real standby has a ring, and hands its keys over as their session begins. A simulated one had none until it voted.
The lab now lets the two rings meet, if the standby is in reach, and the seed is saved. Reading found what remains: only a voter calls `HandOn`, so a standby that returns after the ground's next key hands over nothing. That is a known issue.

## What differs from the plan, and what that gives up
- **No key changes by the calendar.** A recorded hello opens with a member's key, so a daily key would have given a thief no less. Keys change by themselves on each revocation, rotation and new recipient. There is no forward secrecy, as before.
- **The ground sees each key that it draws.** It is the other end of that traffic, and is given each secret in the clear anyway. Its disk has none.
- **A derived key is wholly good until its site's first revocation, and then wholly over.** A rotation takes it out of use, but it still opens the new key and grants members until `--superseded` or `--derived`. The plan kept it good for a wiped node's upgrade alone. That needs the ground to believe an epoch request and reports
  under a stolen key, and relays to carry what the ground's stolen key signs. So the raise to level 4 changes no key, and cannot strand anyone. The price is that `authority.key` opens a site's traffic until then,
  that a node which joins such a site is handed the derived key, and that afterwards a site which is wholly wiped back to a package before 4.0 needs a visit. The commands refuse that unless told.
- **One way is not enough after the ground has forgotten a revocation.** The site refuses a key that was sealed to its thief, and must be heard once.
- **What a site hands to a stolen signer's member, the ground learns only from that site.** If all of its members are wiped first, the ground goes on with that key. Rotate after replacing a stolen signer.
- **A rotation rewrites the charter at the ground,** whose work grows with the fleet, as for any change of it. What is sent does not, unless the site is the ground or a relay.
- **The root cannot be replaced.** It also signs passes, endorsements and introductions, and derives the API's authority and the ground's aliases. A successor for statements alone would have looked like a cure, and been none.
- Patches' keys and aliases still follow from the ground's derived key. A patch's key also needs the hash of its content, so a stolen replica can only confirm a guess.
- A stolen replica can still raise the charter's version or its stamps beyond reach before it is revoked, as in 3.1.

## An earlier signed build
The signature of an upgrade has its signer's time. A node keeps the latest that it has agreed to try, beside its keys, and from level 4 refuses an earlier one for a program that it has not run.
Signing again goes back on purpose. The program's own version was the other choice, but builds between releases have no order. A node still returns to any program that it has run, since a rollback must need no signer.
