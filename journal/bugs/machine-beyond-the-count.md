# A machine that was no longer counted ran on

**Seen.** A tester found it on real processes. After `machines` was lowered and the controllers restarted, a stateful replica ran on its old machine and on a new one. A later removal was shown as done while the old instance ran.

**Cause.** The controllers ignored an agent beyond their count, taking it for one that was started early, and also gave its replica a new home.

**Fix.** Such an agent is heard like any other, and treated as retired for as long as it is beyond the count. So its instances stop before they move, purges reach it, and it ceases to be a keeper. Reports leave it out.

**Cost.** An agent that is started early may take an upgrade of Lodestar before it is counted. One that is cut off runs on until it is heard, as a retired one does.

**Tests.** `cluster/resize_test.go`.
