# A purge that was replaced under 7496711 still deleted the data

**Found by** a tester of the ledger, on real processes. A staged purge was postponed, the fleet was upgraded and raised, and the data was deleted at the first time.

**Cause.** A staged removal was withdrawn only when the generation that replaced it was saved.

**Fix.** A ground that begins to lead, or whose fleet changes, pauses each staged removal that a later generation has replaced. Every version obeys a pause, so this needs no raise. It must still reach the cluster in time.

**Cost.** One audit entry, by `ground`, for each.

**Test.** `TestAPurgeThatTheReleasedGroundLeftStagedIsWithdrawn`.
