# An urgent rollback waited behind the intents of a wide bulk deploy

**Found by** a tester of 4.0's limits. A bulk deploy with 12 kB of settings went to 400 sites behind a trunk of 256 kbit/s. An urgent rollback to another site was then shown after 70 s.

**Cause.** Only a notice of 16 KiB or more had a priority on the links. All smaller ones were in the control class, whatever their sum. The newest leaves the queue first, but the link had already taken many, and interleaved them. Shipments were the same, and an urgent one also waited for its signature behind those of a release to all.

**Fix.** An intent or a shipment says which priority it serves. Routine and bulk ones go first within an allowance: a second of the link, which refills at an eighth of its rate. The rest go in their own class, ahead of its pieces. Every hop does this.

To give each small notice its class outright would have been simpler. But a cancellation would then wait behind a large urgent release, and a bearer that carries only urgent work would never take it.

**Cost.** Three bytes for each such notice. An intent is sent again when a later one of a better priority comes to need it. A relay on 4.0 keeps the old order on its own hops. The allowance is each link's, so the sites of one carrier have one each.

**Tests.** Those of `internal/dtn/custody/yield_test.go`.
