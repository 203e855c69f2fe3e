# A Kubernetes rollback overwrote a field that the crew had set

**Found by** reading, and shown by a tester of suspected bugs.

**How it showed.** The crew set a key that the running release did not name. A rollback overwrote it, and only the log said so.

**Cause.** A version that goes back cannot be refused, and had no other way.

**Fix.** It leaves the field out of its apply. Where it cannot, as in a replacement, `status` names the field.

**Cost.** None.

**Test.** `TestWhatTheWayBackNeeds`: `theirs`.
