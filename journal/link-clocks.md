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

## Several wrong clocks, and a plan that is only a forecast

The open case was not the only one. A relay and its cluster that both booted in 1970 outvoted the ground, and the cluster never heard of any other clock.
Two relays a year ahead moved the ground's time, and with it the life of tokens. And once links are used outside the plan, a datagram outside every window proves nothing.

- A node passes on the clock that it follows, under its owner's name and with its age. One clock is still one vote, so an error cannot confirm itself.
- A fit to the plan is now evidence that adds up over 48 hours. An unplanned contact costs a right clock 5 once, and a wrong clock pays at nearly every window.
- A node that follows another clock thereby concedes its own. At first the ground conceded too, and it and two wrong relays swapped clocks for good. Only the others do now.
- Hearsay outlived its teller's belief in it, and kept a cluster seven minutes out. It now goes when the teller names another clock.

Of 61 sets of three clocks with at least one right, the slowest takes over a day: the ground and the relay both seven minutes behind. The probes that cross early are what settles it.

A suspended machine's steady clock stops, which looked like a step of its wall clock. The kernel's boot clock tells the two apart. In a frozen virtual machine it stops too, and then the first neighbour that seems to have jumped by as much does.

## Knowing that a clock is wrong, and using it anyway

One draw in eighty showed reports as observed twelve minutes before they were made. The ground's leader had been set back, followed its relays' time for contacts, and still dated
reports by its own clock, since no relay may move that. Now neighbours can overrule a step backward, but only in favour of the time that the node itself had before.
Our first guess was that the cluster had taken the ground's time. It had not, but a test showed that it could, even while the ground said that it followed another. That is mended too.

## Two ways with different delays

Seed 21001100 dated a report 256 s before it was made, with every clock right. The cluster had bearers to the ground, and a planned link of 256 s beside them. The plan by which nodes route gives such a pair one standing contact of 0.3 s, and the clock allowed that much for every datagram. So with the bearers down the ground seemed 256 s behind, and the cluster followed it. A bearer that a node's plan lacks had the opposite effect. A stamp is now read by the plan of the way that it came.
