# A PagerDuty incident stayed open after a new routing key

**Showed** to a tester of connectors.

**Cause.** PagerDuty ends an incident only by the key that opened it, and that key was forgotten.

**Fix.** A former key is kept, sealed, with the alerts that were open, and is sent their ends. The new key is told of those that hold.

**Cost.** An open alert pages again by the new key.

**Test.** `TestAnIncidentEndsByEachRoutingKeyThatOpenedIt`.
