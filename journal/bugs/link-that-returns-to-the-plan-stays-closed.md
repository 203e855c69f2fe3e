# A link that returned to the plan carried nothing

**Showed as** seed 61001335. A cluster whose voters were wiped after a restore of the ground never got its newest generation. Neither loss was the cause.

**Cause.** The ground was answering a relay outside the plan when a new plan left that link out. Custody closed its side, and the link went on answering, with a contact that named no ends. A later plan had the link again. Custody looked for open links by the end that their contact named, found none, and the link never said "opened" again. The relay was the only way to the cluster.

**Fix.** Custody goes by the site whose link it is, and opens its side whenever the link speaks of an open contact.

**Tests.** `TestAContactThatOutlivesItsPlaceInThePlanIsStillUsed`, and the seed.
