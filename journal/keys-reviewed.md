# A review of tickets, rotation and revocation

It covers [the sites' keys](rekeying.md) and [joining](joining.md). A model that wrote none of that code made it, in 45 minutes. No cryptographer has seen it, and nothing was proved.

## Scope
**Read:** most of `protocol/signing` and `protocol/keys`, hellos in `dtn/link`, `dtn/udp` and `dtn/gateway`, `dtn/custody/keys.go`, the ground's locksmith and its filing of statements,
`node/guard`, `node/members.go`, the files of a ticket and of a node, the `ticket` and `keys` commands, and `docs/security.md`. Suspicions were tried as tests on those packages' own fixtures.

**Run:** a ground of three, a relay, a cluster that `init` wrote and one that joined by ticket, as separate processes on loopback. Links were always on, the clock was real, and there was no load but single deploys. Each deploy had a new secret.

## Findings
Findings 1 to 3 gave more than 3.1 did, and were mended before the feature was merged. After each mend, the test or the run that had shown the flaw was repeated.

| | What was wrong | Shown by | Outcome |
|---|---|---|---|
| 1 | An SSH signature has fields that it does not cover, and statements were told apart by their bytes. With no key, anyone could send back copies of one from a hello, and each was kept for good | The charter grew from 1,659 to 285,781 bytes, and a real replica lost its grant. A hello reached 384 kB, which is never sent | Mended: `TestCopiesOfAStatementAreNoNews` |
| 2 | A stolen signer's key, with no token, could grant itself a member of the ground in a hello, and be given the ground's key. It could also revoke the ground's | A site believed its charter | Mended: `TestASignerAloneIsNotTheGround`. **A signer alone can still join or shut out any other site,** as the manual now says |
| 3 | A site's LAN believed whichever derived key the charter named, so a stolen ground could make itself a controller | The guard admitted it as `replica/1` | Mended: `TestAStolenGroundMakesNoMemberOfASitesLAN` |
| 4 | A signer's end and the renewal of its revocations are two statements, a shortcut that the model refutes. A revoked node shows the first alone, and is a member again until the second arrives | In its certificate, and then in a hello | The certificate is mended. **The hello is open,** and the manual says so. The histories miss it, since they ask only nodes that hold the renewal |
| 5 | A stolen ticket could grant an honest controller's key again with no place, and revoking the ticket made that final | The controller was refused on its LAN | Mended: `TestRevokingAStolenTicketLeavesItsMembersTheirPlaces` |
| 6 | A secret that was deployed straight after `keys revoke` could be sealed to the stolen key. A large charter reaches the ring a moment after the ledger | 2 of 6 tries in a fleet of 10,000, and 0 of 3 after a pause. The program had one more line, which printed the key | Mended in ec8e858a. Then 0 of 9 |
| 7 | After `--superseded`, an agent of a site that had joined by ticket fetched no release. It kept using a connection that was made under its controller's old key | 4 of 6 runs, in some for minutes, until the run was ended | Mended in 033faa12 |
| 8 | A notice that overtook the news of the ground's key was dropped, and repeated only much later | After a replica's revocation, 4 of 9 deploys took over 30 s, and one that was waited for took 93 s. One on a one-way link took 114 s | Mended in bff07ba3. Then 2 to 3 s in 6 of 6 |
| 9 | The manual said that a rotation ends the derived key. It still opens the next key, and grants members | A node with only that key opened a later secret | The manual is mended |
| 10 | The manual said that a stolen ground cannot send an earlier signed build. A node has no date to compare until its first upgrade at level 4. It also left out that such a ground can deploy a command which prints an app's secrets | Reading | The manual is mended. **Both remain possible** |
| 11 | A ground that is restored on new computers, after a revocation there, needs each replica approved. Neither the steps nor the alert said so | A run | Both are mended |
| 12 | Hellos prove nothing of their sender. One useless hello stops a node taking any for 0.1 s, so a stream of them can keep a hop from mending. The answers to strangers' datagrams are charged to the bearer that those name | Reading only | **Open** |
| 13 | After a restore on new computers from before a rotation, secrets stayed suspended although both clusters had reported | 2 of 6 such restores, 26 and 40 s after the reports. It was not waited out | Mended: the sites gave back slices that were signed with a key which the ground had since replaced, and it awaited their proof though its charter had all that they said (`TestARestoredGroundAwaitsNoProofOfWhatItsCharterHas`). 3 of 14 such restores before, and 0 of 14 after |

## What held
- **Signatures are kept apart.** A statement is in SSH's format with its own namespace, and names its fleet and site. A box is bound to the fleet, the site and the key in it. No way was found to pass one use of a key off as another.
- **Nonces.** A notice's IV is a MAC of it, and each box has a fresh HPKE key, so neither repeats after a wipe or a restore.
- **A revoked derived key does not come back** with an old charter or a higher `keyVersion`, apart from finding 4.
- **Modes.** `keys` and `own` are 0600, and a joined node's directory is 0700.

These passed at ec8e858a:

- A secret that was sealed before its site joined, and a join and a spare with the relay down.
- A rotation of every site during a wave on probation, and `--superseded` with a cancellation waiting behind a dead relay.
- A revoked controller's disk, started at its own address. It was refused on the LAN, and the next secret was not in the clear in its files.
- Replacing the signer, and then wiping the whole site, which opened its secret again with its ticket.
- The manual's steps for a stolen replica and a stolen relay, and a restore from before the rotations, on the same computers.
- A fleet of 3.1 that upgraded over its links, went back, upgraded, was raised and rotated, and then had a controller and an agent wiped back to 3.1.

These passed a few commits earlier: revoking an agent that `init` wrote, a crew's ticket, replacing all three of `init`'s controllers by ticket, and changes of every key over a one-way link.
There, a site that had been stopped during the changes took 100 s to get its next deploy.

## Not examined
- Hellos on real gateways, tunnels, bearers and NAT, and keys on carried media. Lossy or slow links.
- Standbys, builders, Kubernetes, the console, `join` under systemd, and signers in hardware or `ssh-agent`.
- The hop's cipher and its nonces, which did not change. Side channels, and the libraries.
- One key serves for both Ed25519 and X25519, as in 3.1. That was taken as sound.
- The limits of 64 keys of a site and 1,024 grants, and what a good member can do by filling them.
- Kills in the middle of a change of keys, and changes under load. The fault run has those, and [its record](joining.md#under-faults) was not checked again.
