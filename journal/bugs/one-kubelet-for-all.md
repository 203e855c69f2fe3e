# Tests that share a cluster waited for one kubelet

**Showed as** four parts of `TestWhatIsDeletedAndWhatIsSpared` giving up after a minute, at a load of 600 on 32 cores.

**Cause.** By our reading: the tests' kubelet pulls each pod's image with skopeo, one pod at a time for all twelve parts. The log does not show how far it had come.

**Fix.** Each namespace has a kubelet. A test's loop now gives up after three minutes, as the other waits of those tests do; no test expects it to.
