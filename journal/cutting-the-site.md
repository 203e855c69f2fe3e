# Cutting recovery and homes out of the controller

## The problem

`recovery`, `membership` and `controls` were types of their own, but each held a pointer to `Controller` and reached through it into the others. None could be tested without agents, apps and a ground. Homes were decided in a dozen methods that also gave orders.

## What was cut

| Part | Form | Tested alone by |
|---|---|---|
| `homes.View` | A value | Properties of drawn states |
| `site.Census`: who should be a keeper | A value | Through the office |
| `site.Office`: roles, epochs, declarations, overrides, standbys | A state machine on the loop. It is handed `Facts`, and has five callbacks | A rig of three offices and bare keepers |
| `site.Desk`: answers, and the crew's log | A `replica.Machine` | Its commands |
| Former secrets | Methods of `app.Record` | The controller's tests |

The office is not a pure value. Nearly all its steps are "ask the keepers, then go on", and turning each continuation into stored state would have rewritten the part that has been searched most, for no change of behaviour. It takes the size of its group from `Voters.All`, and so names `lan.Replicas` nowhere.

**The hashes earned their keep.** The first cut passed every test of the package, and 9 of 100 seeds gave another record. It had dropped the line that makes a new leader hear its machines before it acts. With that back, all 100 matched, as they did after the second cut.

## The record does not embed `known.App`

The design was to embed it, and so delete `Extend`, `Learn` and half of the record's stored fields. It was read through, and not built.

- A wiped controller runs its installed package, which may be 25c844c at any level, and must read the log to find its own upgrade. So the flat fields must still be written, and read back from a log that such a leader has added to.
- Writing them from the value is `Learn`, and reading them into it is `Extend`. Both would stay, beside a third form, and over 500 uses of those fields would change.

It becomes a deletion once no installed package reads the flat form. The fault that the two forms caused is closed meanwhile: the log gives the keepers only prohibitions, and homes are changed in the value first.
