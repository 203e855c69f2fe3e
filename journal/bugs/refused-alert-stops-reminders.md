# One refused alert stopped all of Alertmanager's reminders

**Showed** to a tester of connectors.

**Cause.** Nothing was repeated while any event waited.

**Fix.** Only the alerts that have a waiting event are left out.

**Cost.** None.

**Test.** `TestAnAlertThatIsRefusedKeepsNoOtherFromBeingRepeated`.
