# Usable paths that never delivered

Five cases passed before these fixes, but only because spare copies took another way: `dead-last-hop-…`, `failed-relay-…`, `wiped-relay-…`, `route-that-ends-on-a-frequent-link-…`
and `window-shorter-than-its-delay-…`. With every link metered, the last four never ran. So the tests here use metered links.

| Showed as | Cause | Fix |
|---|---|---|
| A relay with a full disk was never routed around | It answers notices, so its link is not failing | A job is *stalled* once its cluster speaks but gains no piece for a day beyond the plan's journey. Metered links then take one spare copy of it. This is the net under any booking's mistake |
| A wiped relay was never refilled | The ground counted on a copy at a relay that never gets that cluster's shipments | `Fleet.Tells` |
| A route that ends on a frequent link | Only a link's next 32 windows were booked | They count from when the piece is ready |
| `thin-metered-link-carries-a-release` | No window held a piece | A booked piece spans thin windows, as the link's do |
| A window shorter than its delay | All of it went to waiting for an inventory | The wait is a quarter at most |
| `lossy-one-way-link-carries-a-release` | With no acknowledgements, parity was for 7% loss | Inventories carry any loss over 5% to its sender |
| A one-way contact that never ends, with 60% loss | The sender heeded that word only as a contact opened | One that was never acknowledged heeds it at once, for better or worse |
| `new-cluster-behind-a-distant-relay-…` | A shipment for an unknown site was stored and never acted on | Each charter has such shipments acted on |
| `next-controller-behind-a-gateway-…` | Only the leader heard | It shares each notice that a link brings |

**Cost.** A stalled job crosses each metered link that leads its way once. Each notice crosses the LAN twice more.

**Tests.** `custody/routes_test.go`, `sim/links_test.go`, `TestWhatOnlyTheLeaderHearsReachesItsSibling`.
