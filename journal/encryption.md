# Encryption from end to end

## The problem
At 7496711 each hop was encrypted, and relays stored what they carried in the clear. `grep` found a database URL from `env` in a relay's
data directory, and `patch apply` recovered a Kubernetes Secret from its pieces. Any fix had to keep what relays do: verify and replace notices,
rank and recall patches, and carry one copy of a patch for all the clusters behind them.

## Keys
The first design derived a second key pair from each signing seed, and put its public half in the charter. An existing fleet would have had to run
`init` and `fleet apply` to get it, and each charter would have grown by 32 bytes and a header for every site. It was not built.

An Ed25519 key is also an X25519 key, by the map in RFC 7748. So every charter already has what is needed, `keyVersion` replaces it, and raising a level is one
command with no offline key in it. The cost is one key for two algorithms. The shared secret only ever feeds HKDF.

The exchange key was no use: it never changes, so a stolen controller would have read on for ever. Secrets were sealed to it, and now are not.

## Notices
A stored counter repeats on an old disk, and the stamp repeats in every export, so neither can be a nonce. A random one costs 12 bytes besides a 16-byte tag,
and would take the simulator's runs off their seeds. The IV is therefore a MAC of the slot, the stamp and the body, and is the tag too.

Encryption happens inside `message.Seal`, and a kind is encrypted unless it is listed. The roles post and receive plain bodies, and the flood has one call to decrypt.
A wrapper around the node at each role's edge could not have used the stamp, which is given at the moment of signing.

On the simulated `status-flood` scenario, clusters send 192 bytes per machine a day with encryption. The released program sent 189.

## Patches
One key for each cluster would end the sharing of a hop. One key for the fleet would have to change whenever a cluster is retired. So each patch has its own, derived
from its hash and a secret of the ground. Every replica gets the same ciphertext from the same bytes, and pieces, proofs and sizes are as they were.
The key must not follow from the order: effort varies with the clock, so one order can give two patches, which would share a keystream.

The patch is checked in the clear and then copied through the cipher, so it is on the ground's disk twice for a moment.

Two things showed only on reading what an older program would do:

- With the bases left empty in a shipment, a wiped controller would apply the ciphertext and report the patch as bad, and the ground would never offer it again. They are `[0]`, which no release is.
- A cluster that is raised in mid-transfer would start again with the encrypted twin. A clear patch that has begun to leave stays usable, since relays have seen it anyway.

## Media
`export` checks the file that it downloads, and has no key. So the ciphertext is framed and ends with its hash. The test that cuts a file at every byte found that
the zstd decoder takes an unexpected end between its frames for a clean one, which let a file without that hash through.

## Secrets in logs
The controller could mask, since it can unseal, but the log would have left its machine. The agent forgets secrets when an instance ends, and its log stays.
Storing the values would leave them on disk after a removal, and withholding the log after a restart would hide the failure that someone wants to read.
It stores each value's length, byte sum and hash, and finds them by a sliding window.

The mask wraps the runtime, so that no call can miss it. That hid the runtime's optional methods, and Kubernetes removals were skipped until the agent looked through the wrapper.
