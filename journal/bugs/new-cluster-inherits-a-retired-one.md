# A new cluster inherited the past of a retired one with its name

**Found by** a tester who worked as an operator. A cluster was retired, and added again under a new node number. Cancelling its first install installed the retired one's release, and a rollback sent secrets that it could not open.

**Cause.** History is kept by the cluster's name, and every search of a pair's past went on into it.

**Fix.** A pair records its first generation, and looks no further back. No node number is used twice, so earlier steps are always another cluster's. A pair that began before the ground's level was raised has no such record.

**Cost.** One more field in a pair.

**Test.** `TestANewClusterInheritsNothingFromARetiredOneOfItsName`.
