# Two warnings and the console's Queue said more than was so

**Showed** in fault runs under load, and to a tester of the console.

**Cause.** A cluster logged that it "cannot recover by itself" when it was only slow, and a replica that its disk "accepts no writes" when it was only busy. The Queue gave a staged removal as the time at which the app should run.

**Fix.** The warnings say what was seen and what may cause it. The Queue calls a removal one.

**Cost.** None.

**Test.** None: only words changed.
