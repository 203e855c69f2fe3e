# Keeping to the plan with a wrong clock

A node whose clock is ten minutes out misses a ten-minute window, and there is no round trip in which to ask the time.
Every datagram's delay is in the plan, though, so its stamp is a reading of the sender's clock.

The choices below were argued from cases, which became `internal/dtn/link/clock_test.go`. Only the last was built.

- **Follow the ground.** The ground's leader can be the wrong one, and most nodes never hear it.
- **Stamp corrected time, and take the majority.** A wrong time then spreads and confirms itself: when the culprit recovers, its neighbours outvote it with its own error.
- **Stamp uncorrected time, and weigh it.** Each clock is one vote. That leaves the usual case, a node with one neighbour, as a tie, so two other kinds of evidence break it.

A clock that **jumps** against the process's steady clock, or against its own earlier stamps, loses most of its weight. That settles any step while a node is running, before the next datagram.
The radio carries nothing outside a window, so a clock by which a datagram crossed **outside every window** is wrong. That settles a boot in 1970, or a year ahead.

A paused process reads old datagrams, which look like neighbours who are all behind. So arrival times are the kernel's, not the reader's.

One case stays open. A node that boots a few minutes out, hears one relay, and hears it only well inside windows, keeps its own time. It loses those minutes of each window until a datagram falls outside one.
