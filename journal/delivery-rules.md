# The finer rules of delivery

[The manual](../docs/how-it-works.md#delivery) has the main ones.

## Spare time and failing routes

Time that is left carries spare copies and repair. Once relays or windows have lately failed, copies of urgent work also go ahead of work that is worth less. A link that has had nothing accepted for three contacts is avoided until it answers. If a cluster speaks but gains no piece for a day, every route that leads there takes one copy.

## Clusters that are away

Once a relay is short of room, and such a cluster's pieces have stood still for a day or are planned to, all such clusters keep custody of half of it between them. The rest stays as cache, and gives way to others. Intents that go unconfirmed are sent again 16 kB at a time for each cluster, and less often the longer it is silent.

## Sharing and merging

Clusters on the same base share one patch, so a shared hop carries one copy. Versions that wait together are merged where that saves bytes, even at a relay if the window ahead is crowded, and a patch that has become needless is recalled. If one does not apply, the missing chunks go instead.
