# Any 404 was taken for a deleted object

**Showed as** `removal-is-not-fooled-by-a-proxys-404`, `removal-finds-objects-of-a-retired-api-version` and `pruning-finds-objects-of-a-retired-api-version`.

**Cause.** The client read every 404 as "not found", and any JSON as a list of kinds. A proxy could so hide the inventory, and a retired API version its objects.

**Fix.** An object is absent only if the answer names it. A kind is absent only if the server's own lists lack it, in every version of its group. Any other 404, or a success that is no Kubernetes object, is an outage.

**Cost.** Kinds are looked up again for each rollout.

**Tests.** `TestOnlyTheAPIServerSaysThatAnObjectIsGone`, and `retired` in `TestWhatIsDeletedAndWhatIsSpared`.
