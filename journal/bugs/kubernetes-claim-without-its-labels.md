# A StatefulSet took along a claim that lacked its labels

**Found** by the fourth tester of the clients (find 15): a release changed a set's selector, had `whenDeleted: Delete`, and failed. The revert came back healthy on a new, empty claim. A failed install and a pruning lost a restored claim in the same way.

**Cause.** A set's claims were listed by its selector, while Kubernetes ties them to it by name alone. With none found, none was detached.

**Fix.** They are found by name. What cannot be undone needs more: a claim is grown, or listed for a purge, only if it has the set's labels or the app's.

**Cost.** Each such list has all the namespace's claims.

**Test.** `TestAClaimWithoutItsSetsLabels`.
