# `fetch` gave an old machine's copy as the newest

**Found by** the tester of clients and connectors. With the app's present machine frozen, the command exited with 0 and the file from the machine that it had left.

**Cause.** Only the machines in reach were asked, and nothing was said of the others.

**Fix.** Without `--machine`, a fetch fails and names each absent machine that has the app's data or is a replica's home. For an app that is not stateful, so does one that this leader has never heard.

**Cost.** While such a machine is away and not retired, a fetch must name its machine. Learning that costs a round trip.

**Test.** `TestAFetchTakesNoCopyWhileANewerOneMayBeOutOfReach`.

The fix's tester found that an app which had once been stateful still passed for it (`TestAFetchDoubtsAnUnheardMachineThoughTheAppWasOnceStateful`).
