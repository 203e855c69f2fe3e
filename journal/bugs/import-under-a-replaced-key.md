# `import` took media whose intents were signed with a replaced key

**Found** by a reviewer's reading, and then shown by the test. The command exited 0, and only the node's log said that the intents were refused.

**Cause.** One notice of this fleet was enough, and any charter of the fleet counted, however old its key.

**Fix.** The command verifies the file's charter as the node would, takes up its keys, and then needs one of the ground's other notices to verify, if there are any.

**Cost.** None in formats. A file that mixes notices under both keys is still taken, for the sake of the good ones.

**Test.** `TestACharterDoesNotVouchForIntentsUnderAReplacedKey`.

**Run** on real processes, by a second reader. The command exits 2, where 422ef61 exited 0. That has a cost: the file's releases were good, and with the intents from a link 422ef61 ran the deploy within 20 s. It now waits out the journey, or for another export; after one with `--journey 0` it ran within 40 s.
