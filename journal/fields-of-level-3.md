# The fields that 3.0 and 3.1 added

[The list of formats](../docs/formats.md) had these while 3.0 could run beside the newest release, to say what each older program did on meeting them. 4.0 runs beside 3.1 only, which knows them all.

- From level 3, an intent's hotfix (key 290), whose release and spec the cluster completes; its ties to the other apps of its change (291); and in its spec, the generations whose code its release lacks (290).
- From level 3, the clusters that stand in a submission's waves (key 470), and in a stored step, the generations whose waves wait for it (470).
- From level 3, that an intent resumes a deploy which was waiting (key 471); which of a report's purges have missed a machine (475); that a submission asked for the running release (470); the hash of what a request was chosen from (3, in it and in its answer); the grants of a change's author (5); the users that a pruned release returns for (492); and in a stored step, `Resumes` (471), `Barred` (472), the claim that it pruned (473) and the processors that it was built for (474). Release 3.0 skips them.
- From level 3, which of a report's outcomes are still on probation (key 410); and in a stored pair, the highest floor that it was given (410).
- From level 3, the runtime `files`, and a spec's `uses` (key 410). Inside a cluster: the releases that a version is given (411), and the count of changes to those in a record, a keeper's value and a probation (410); the releases in a fetch, and a slot's spare ones (410).
- From level 3, the releases that a report says are in use, though no controller has them or their own app has let them go (key 540).
- From level 3, the patches that a shipment sends ahead (key 320), with no names or keys; `sendAhead` in a spec's rollout and in the ledger's fleet (320); and in a stored generation, the clusters that its caller could have chosen (320).
- From level 3, the devices in a spec's resources (keys 430 and 431). What a machine offers and has, in its answer to a greeting (430, 431), and the sum of the offers in a report's equipment (430). In an instance's record, its devices (430 of the instance) and its group for processor time (15).
- From level 3, a probation: the watch that an agent is given, its incidents and readings, and the progress in a keeper's value, a record and a report.
- From level 3, a restore: the copy in a permit, and the tag `APP@restore` until it is whole. At any level, a replica's mileage: the tag `APP@mileage`, and its copy in a keeper's value.
- For scheduled jobs: `Attended` in an epoch's and the keepers' floors (key 700). Release 3.0 skips it.
- For restores: `Disks` in a slot, in the keepers' homes and floors and in an epoch's floors, a report's `OwnDisks`, and the keepers' `PurgedAt` (each key 470). Release 3.0 skips them, and takes any value of the tag `APP@restore` for a restore that is due.
- The ground's signed slices that name a site's known revocations, under `custody/revocations`. They go back to a restored ground in `PlanCopy.Revocations`. Release 3.0 skips both.
- From level 3, a retired site's record and pairs, under `retired/`, and their list in the fleet (key 520). Release 3.0 drops the list, and they then count for nothing.
- From level 3, a restored ground's suspension of secrets and signers, in the fleet (key 521), its question to the sites, which `PlanCopy.Asked` repeats, and since when each of its addresses is listed (key 522). Release 3.0 skips them, and checks none of that.
- An intent's holds (key 620), and that its site has gone back (621); that a retired machine may be running, in a request, a duty, a report or its controls (620), or an epoch (621); that an app's last outage was timed by an unconfirmed clock, in its record (629); in the keepers' value, the crew's actions (620), the last change that the ground's answer knew of (621), the holds that intents brought before that answer (622), the dates of the holds and duties (620), and that a doubt bars starts or is waived (620, 621); under `controls/`, holds that have gone unlifted (4, and 620 of an epoch) and those that were lifted (5, and 620 of a receipt); that a lone controller has heard its standby, as `site/partner`. Release 3.0 skips them.
- From level 3, each site's holds and duties under `controls/`, the earlier ones in the answer to an epoch request, and those that an override knew of (both key 520). Release 3.0 skips them.
- In a calendar, the freezes that a restored ground may lack (key 520). Release 3.0 skips it, and replaces its calendar whole.
- From level 3, a webhook's format and filter, its sealed headers, routing key and former secret, and the command that changes those. Refused below level 3.
- In an unpacked image's `config.json`, `lodestar.earlier`: the earlier volumes that each app mounts with it. They are added to its `Volumes` too. Release 3.0 skips the key, and mounts them.
- In a Kubernetes app's inventory, `ran`, `served`, `filled`, `unnotedUntil`, `change.findsData` and `change.lost`; in a spec, that its release has claims (derived key 4); in an intent's ties, that a removal gives back (4); in an agent's settlement, that it is revocable or gives back (520, 521); in its order and its withdrawal, that they give back (520); in its status, what was overwritten (520). Release 3.0 skips them.
- From level 3, a token with the role `backup`, and the time of its last backup.
