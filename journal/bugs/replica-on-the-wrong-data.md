# A stateful replica ran twice, or on data that was not its own

**Seen.** After a retirement, an enlistment and another retirement, a replica started on the data that another had left, or on its own stale data. A retired machine's instance ran on beside its successor until that was proven, or for as long as a hook or a held failure lasted. Cases: `moved-replica-starts-on-empty-data`, `moved-replica-does-not-return-to-stale-data`, `corrected-retirement-runs-each-replica-once`, `retired-machine-starts-no-stateful-replica`.

**Cause.** A new home was simply the best machine, and the best is one that has data or an instance. Only `converge` stopped instances away from home.

**Fix** (`cluster/homes.go`). A machine becomes a home only while it holds nothing of the app. If no such machine fits, one is told to move its data to `apps/aside/APP/`, and the home is recorded after that. Deleting was rejected: after a mistaken retirement it is the only real copy. A retired home in reach is stopped before its replica moves, and strays are stopped in every phase. Data carries its replica's number, which the permit checks, and which restores the homes if every keeper has forgotten them.

The first version also cleared machines that ran a good version that was not stateful, if the app had once had homes. Such a machine's data is the app's own, and is kept.

**Cost.** A replica is down while it moves. Data that was set aside takes room until a purge, or until someone deletes it. A disk that is mounted on the data directory cannot be moved, so the replica waits, with that reason, until someone empties it. An agent of 7496711 cannot set data aside, so a replica does not move to one that has some. A retired machine that is cut off may still run its replica until it is heard again.

**Tests.** `cluster/homes_test.go`, `TestDataThatIsSetAsideIsOutOfUseAndKept`.
