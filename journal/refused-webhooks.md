# A webhook that refuses one event

Events were posted strictly in order, so one that a receiver always refused, as a chat does a long text, silenced the webhook for good. Only the last option was built.

| Option | Verdict |
|---|---|
| Drop an event after some failures | An outage of the receiver then loses alerts |
| Drop on a 4xx | A misconfigured proxy answers 400 to everything, and a receiver's bug answers 500 to one event |
| A timer for each event | After an outage they arrive in the order of their timers, an end before its beginning |
| **Rounds that begin with the oldest, and pass it only after three refusals** | An outage keeps its order. An event is dropped only on evidence that the receiver takes others |

The ledger still stores one cursor, so no format changed. The cost: a new leader repeats what was taken out of turn, under the same ids. A receiver that hangs or disconnects on one event still looks like an outage.
