# The console called several things by the wrong name

**Found by** a tester of the console, in a browser.

**Cause.** Each had a default word that stood in for what was not known. Replicas that could not be asked were down. A release on probation had succeeded, and a stuck one with a newer behind it was rolling out. A deploy that fitted no machine had no contact, one for a frozen cluster was only on its way, and a staged removal should run. A refused lift was audited as a freeze of no cluster. A backup token was let in, and refused at every request.

**Fix.** Each is named for what it is, and a backup token is refused as it signs in.

**Cost.** None.

**Tests.** `cmd/lodestar/console_words_test.go`, `TestAFreezeIsNamedWhileTheIntentIsOnItsWay`, `TestARefusedLiftIsAuditedWithItsClusters`. The stuck generation in History has no test.
