# A watch was cut on a slow line

**Showed as** `console-loads-over-a-slow-line`, on a busy machine.

**Cause.** huma gives each event five seconds to be written, and a large fleet's whole status is one event of megabytes.

**Fix.** An event gets two minutes, as a stalled request does.

**Cost.** A watcher that has stopped reading is dropped that much later.

**Test.** `TestAnEventMayTakeMinutesToCrossASlowLine`.
