# The controller decides, then acts

`Controller.step` chained calls that looked like questions but also acted, and the choice of the next generation set the controller's alarm from inside its conditions.

- **The step is a list of eight stages** (`cluster/step.go`), each with the reason for its place.
- **Package `turn` only computes** which waiting generation begins, or what it waits for: gates, the calendar, and when a rollout yields. Its clock notes when to look again, and the controller sets the alarm once.

Forty seeds had equal hashes before and after both commits.

Not done: the rules of groups and Files (`tiedUp`, the jury) still answer from the controller, through the four methods of `turn.Others`, and still set its alarm. They were being rewritten at the time. `turn` returns a `message.Reason`, which the ground already makes into an `api.Wait`.

`HISTORIES=0-2500` then failed twice, at seeds 415 and 1886, with "only the release that status names runs". Both histories fail alike at 2b1b8942. In each, a deploy inherits `onFailure: hold` and is left in place, as the manual says, while the checker's `leftInPlace` reads only the deploy's own setting. The checker was not changed. `0-20000` was not run.
