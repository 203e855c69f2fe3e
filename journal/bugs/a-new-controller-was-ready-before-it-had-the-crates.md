# A new controller was ready before it had the waiting files

**Showed** to a tester of sites. Three controllers were replaced in turn, each once `/healthz` was 200, and 244 of 288 waiting files never came home.

**Cause.** Readiness looked only at the Raft group. A new controller needs far longer to copy the crates.

**Fix.** A controller is not ready until it has heard which crates the others hold, and has copied them. Nor is a second computer while it copies for a lone controller. A crate that is under five seconds old does not count once a controller has caught up.

**Cost.** A replacement takes as long as its copying, at about eight crates a second. Upgrades do not wait for that.

**Test.** `TestControllersThatAreReplacedInTurnEachOnceReadyLoseNoCrate`.
