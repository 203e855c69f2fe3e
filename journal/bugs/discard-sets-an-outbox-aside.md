# `data discard` moved the files that waited in an outbox aside

**Found by** a tester of users' data. They never came home, and `outbox` said that nothing waited. A failed restore did the same.

**Cause.** The outbox lies among the app's volumes, which were moved whole.

**Fix.** It stays where it is.

**Cost.** None.

**Tests.** `TestAnOutboxIsNotSetAsideWithTheData`.
