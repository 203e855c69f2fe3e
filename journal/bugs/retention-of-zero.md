# A retention of zero was read as the default

**Found by** a tester of users' reports.

**How it showed.** `init` accepted `retention: {unused: 0}`, and the ground kept releases for 30 days.

**Cause.** Only `ParseFleet` told a written zero from a missing key. `init` uses `ReadFleet`.

**Fix.** Both decode through one function. `storage --unused 0` and `--releases 0` are refused too.

**Cost.** A fleet file with such a zero must leave the key out.

**Test.** `TestARetentionOfZeroInAFleetFileIsRefused`.
