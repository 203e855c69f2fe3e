# A revert scaled a workload to one, and its claims were deleted

**Found** by the third tester of the clients (find 2). A set had been scaled to three from outside. A failed release named `replicas`, and its revert left one, and with `whenScaled: Delete` one claim.

**Cause.** The failed apply took the field over, and the next, which lacked it, reset it. A deploy that left the count to an autoscaler did the same.

**Fix.** The inventory notes the count before a manifest first names it. A manifest that gives the field up is applied with a count, which then passes to another manager: the noted one when going back, and the present one otherwise. It changes in one write with the rest, so that a failed release's policy cannot delete a claim on the way.

The tester of this fix (find 1) showed that `replicas: null`, which a chart writes for a missing value, still scaled to one. It is now left out of what is applied. The same tester (find 5) got two workloads to zero: scaling by hand between two manifests overwrote the note, and a manifest's zero was passed on. The first note now stands, and such a zero gives way to it, or to one. The next tester (find 1) showed that the note then outlived a removal, and scaled a later install down; it now ends with a removal, or when the workload is made anew. That tester (find 6) also had a revert start a workload that was stopped by hand; going back now restores a noted zero.

**Cost.** Leaving `replicas` out no longer scales to one. Two more writes when it is left out, and one when it is first named. After 7496711 has named it, a rollback keeps the present count. Other fields that a failed release takes from someone else are still dropped by its revert, as in Helm.

**Test.** `TestAManifestWithNoReplicasNeverScalesToOne`.

**Checked** by a second reader, who took each late fix out. `counts` fails without the noted zero, and `anew` if a workload that is made anew keeps its note. It passed with a removal that kept the note, so it now also installs a manifest that names the replicas, and then fails.
