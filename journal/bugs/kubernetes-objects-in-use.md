# Pruning what pods still use

**Showed as** `on-delete-pods-keep-their-secrets` and `pods-below-a-partition-keep-their-variables`.

**Cause.** A ready version was taken to mean that no older pod is left. `OnDelete`, a partition, a CronJob's run and `lodestar/wait: "false"` all leave some.

**Fix.** A Secret, ConfigMap, ServiceAccount or claim is deleted only if no pod or workload in its namespace names it, whoever's that is. One that is over, or whose owners have gone, does not count. Below a partition, the set's current revision does. A volume stays while the claim that is bound to it does; a review found that a purge spared the claim and deleted the volume. Pruning is tried again while the app runs; after a removal the object stays in the inventory for the next one.

**Cost.** Seven lists for a namespace, when such an object is due. A kind that the kubeconfig may not list is passed over. A purge leaves a claim that someone else's workload uses.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `old-pods`, `partition`, `borrowed`, `successor`, `bound`.
