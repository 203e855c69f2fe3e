# Each cluster's own values

## The problem

Two files for one app are refused, and `overrides` had no secrets, files or devices. So 60 ships with a key each took 60 applies, and lost their waves.

## Who fills what in

| Option | Why not, or why |
|---|---|
| The command line expands everything to one override for each cluster | Every generation would store 2,000 overrides beside 2,000 specs, `For` would be quadratic, and `get` could not give the file back |
| The cluster fills labels in as it starts an instance | A relabelling would change what runs with no deploy, and under an old signature |
| **Paths by the command line, the rest by the ground's `For`** | Only the command line can read files. The ground already resolved overrides at submission, and kept a spec for each cluster that has a secret. A site is sent what it was sent before, so 3.1 runs it |

A submission has the common secrets once, and a map of each target's own. That map names every target, even with nothing, so a cluster that gains the label between the reading and the saving refuses the deploy and does not run with no key. Fingerprints are kept for each cluster, so one new key deploys to one cluster.

A label that holds `$(PASSWORD)` would have been filled in again on the machine. Escaping it is not exact, since `$$(X)` stays as typed where X is unknown, so such a label is refused.

## The signature

| Option | Signings | Bytes for each of 2,000 sites |
|---|---|---|
| List every value, as for `env` overrides | 1 | 64,000 for each key that varies |
| One signature for each site | 2,000, each a touch of a hardware key, and 2,000 checks on the ground's loop | None extra |
| **A hash tree** | 1 | 11 hashes, 352 |

The bytes are counted, not measured. A tree needs the targets, so `lodestar sign` refuses such a file, as it does an image in a registry. A leaf names no cluster, as no signature does: a stolen ground can still give one ship what was signed for another, but no mixture.

## Cost

Three ground replicas and the command line on three cores of a busy machine, no site in contact, one run each. Each secret has 64 bytes. Times are of `apply`, with the replicas' processor time in brackets.

| App | 60 sites | 2,000 sites | Again, unchanged, at 2,000 |
|---|---|---|---|
| One secret for all, as before | 119 ms (150) | 1.8 s (2.5) | 0.15 s |
| A secret for each | 103 ms (80) | 2.6 s (3.6) | 0.20 s |
| That, a label in `env` and a device, signed | 117 ms (140) | 2.5 s (2.9) | 0.44 s |
| One site's new secret | 49 ms (20) | 0.36 s (0.35) | |

The search of a release for secrets tried each secret on each file. It now reads each file once, and looks secrets up by their first six bytes.
