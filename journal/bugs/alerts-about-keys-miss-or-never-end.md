# A relay's or the ground's pending key raised no alert, and `ticket-needed` never ended

**Showed** to two testers at 4.0.

**Cause.** `keyAlerts` was asked only about clusters. `OutlastsAWipe` wanted every key that the site had ever had in a ticket, also one that nobody held.

**Fix.** `key-pending` is raised for every role. `ticket-needed` counts only keys that a good member holds, since no other can be handed to a ticket.

**Test.** `TestAPendingKeyOfARelayOrTheGroundRaisesAnAlert`, `TestNoTicketIsNeededForAKeyThatNobodyHolds`.
