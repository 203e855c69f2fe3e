# A wave behind a frozen canary was said to have perhaps opened

**Showed** in the known issues of 3.0.

**Cause.** Status said so of every wave that clusters can open among themselves.

**Fix.** It does not while confirmed calendars hold more canaries than are tolerated.

**Cost.** It reads eight canaries more than are tolerated, so a freeze on only a later one is missed.

**Test.** `TestAWaveBehindAFrozenCanaryIsNotSaidToHaveOpened`.
