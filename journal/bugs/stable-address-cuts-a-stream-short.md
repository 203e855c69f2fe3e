# A stable address cut a job's last bytes off, with a clean end

**Found by** a tester of pipelines.

**How it showed.** A job wrote 12 MB to a stable address and exited with 0. A slow receiver got about half, and a clean end of stream.

**Cause.** The shim gave what was left in its sockets two seconds, and then exited, which closes a socket cleanly. A reset that a write had seen was also read as a clean end, since Linux reports it once.

**Fix.** A hook or job that succeeds keeps its shim until its bytes are passed on, within its timeout, and otherwise fails. A service has the rest of its grace. The socket to the instance resets on close until the client's end has been passed on, so a killed shim gives an error too.

**Cost.** Three more system calls for a connection. A job that gives up on its last request to an app that is down, and exits with 0, now fails: nothing tells that from a job that believes it has sent its data.

**Test.** `TestWhatWasSentBeforeTheEndReachesASlowReceiver`, `TestAStreamThatIsGivenUpIsAnErrorAtBothEnds`, `TestWhatNoInstanceTookIsReportedLost`, `TestAResetThatAWriteHasSeenIsPassedOn`, `TestAnErrandHasTheTimeThatItsCommandLeft`.
