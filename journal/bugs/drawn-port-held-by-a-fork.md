# A drawn port was held by a fork

**Showed as** an app that found its port busy, about once in 75 draws while the agent started other processes.

**Cause.** The agent tried a port by listening on it. A child forked in that moment kept the listener until it had started its program.

**Fix.** The probe holds `syscall.ForkLock`, so no fork falls between the listening and the closing.

**Cost.** A draw waits for forks that are under way.

**Test.** `TestADrawnPortIsFreeThoughTheAgentForks`, which failed three times of three without the lock.
