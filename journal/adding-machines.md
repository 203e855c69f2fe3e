# Adding machines to a running cluster

## The problem
A controller read its count of machines from `node.yaml` once. So a new machine needed three files copied and a rolling restart, on a
site where a restart with one controller down costs a round trip.

| Where the count could come from | Verdict |
|---|---|
| Any agent that connects with a valid certificate | Needs no word from the ground. But a controller that restarts while that machine is down would not know of it, and takes a hook or a stateful replica on an unknown machine for lost |
| The charter | Reaches every controller, but one whose state was set aside starts from the installed charter, and could lead before it has the newer one |
| The charter, and from there the cluster's log | Chosen. A controller that can lead has the log |

The charter carries a count only once it has changed, so other fleets' charters and logs are as before.

Addresses stay out of it. 8,000 of them would add about 140 kB (at 18 bytes each) to a notice that floods the fleet at every change of plan,
and they only tell agents whom to ask before they ask the controllers.
