# A Job never expired, and a Pod was not restarted

**Found** by the tester of the clients, as two leads.

**Cause.** A Job is given its time to live only once it has been seen to complete, and one with `lodestar/wait: "false"` was never looked at. A restart changed only the templates of workloads, and a bare Pod has none.

**Fix.** Such a Job is followed to its end, with no say in the app's health. A Pod carries the last restart's number, and one that serves is made anew when that changes.

**Cost.** Two reads at each check while such a Job is unfinished. A restart takes a bare Pod down for a while. One that was handed over or is marked to be kept is not restarted, and the log says so.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `unawaited`, `restarted`.
