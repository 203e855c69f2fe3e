# Another program's answer counted as health

**Showed as** `strangers-answer-is-not-health`: a release that only slept was called running, since an older service answered on its fixed port.

**Cause.** The check asked the port, and never who held it.

**Fix.** When a check of a fixed port begins to pass, the agent looks up the listening socket, and one of the instance's processes must have it open. Refusing the start instead would have left the app down with no revert, and missed a stranger that came later.

**Cost.** An app that has another daemon listen for it needs `health.exec`. Where a process hides its files from an agent without root, the answer is believed.

**Tests.** `internal/runtime/process/listener_test.go`.
