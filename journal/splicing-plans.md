# A new plan, and an old one after a restore

## Next week's file

`contacts apply` replaced the whole plan. A provider's file for next week therefore deleted the rest of this one, including the contacts that the new plan had to travel over.
The dry run listed the dropped contacts, but nobody reads that in a weekly job.

A file now replaces the plan from its first contact on, and `--merge` only its own links over its own span. Three details were not obvious.

- **Contacts that are over are dropped.** Keeping them is the literal rule, but every node is sent the whole plan, which would grow by a week each week. A merge keeps a link's last contact, since nodes look for former neighbours when a plan runs out.
- **The refusal of a plan that reaches nobody is judged from the cut.** Judged from now, the kept contacts let a file with wrong node numbers through.
- **A merge goes by direction, not by pair.** A file with only `1 2` would otherwise delete the way back. It never clears `#metered`, since a forgotten mark costs money.

The old test of a pile that waits a month relied on a later file deleting the present contact. It now puts a contact at time 0 in its file.

## The backup's plan

`fleet apply --move-ground` sends a charter, and a charter has the plan in it. So a restored ground replaced every site's plan with the backup's, which may have run out.

| Option | Why not |
|---|---|
| Warn | The sites still lose their contacts |
| Refuse until a plan is given | Breaks the documented restore, for fleets whose plan never changes too |
| Learn the newer charter first | A ground that has moved is not heard until its charter has arrived, and a long link costs a window each way |
| Number each plan, and let the highest win | A ground that goes back to 25c844c applies plans with no number, which would then never win. A new field in the charter is also stored in the ledger, so it would need level 3 |
| Mark only a doubtful plan (kept) | |

After a restore or a vouching, the ground marks its plan as inherited from charter N. The mark is inside the plan's own bytes, which the ledger and 25c844c carry unread. A node whose plan is of a later charter keeps it. It also keeps that signed charter and passes it on,
to the ground too, so nobody takes a relay's word for a plan. A plan that an operator applies has no mark, and always wins.

Two limits remain. A node that runs 25c844c takes the older plan. And a ground that is restored in place sends no charter, so it is not sent the newer plan; `contacts apply` then warns if it keeps any of the backup's contacts.
