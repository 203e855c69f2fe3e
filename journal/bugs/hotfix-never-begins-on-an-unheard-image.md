# A container's hotfix never began on an image that the ground had not heard of

**Found** by the tester of [the fix that caused it](hotfix-of-code-starts-on-an-empty-store.md). No release had it.

**Showed.** While a deploy was on its way, a stateful container's hotfix changed `ALLOW` from `/` to `/public`. It was accepted, and never began.

**Cause.** The ground checked the stores of the reported release alone. On any other, the cluster repeats the check with no image in sight, and so takes every path for a store.

**Fix.** The ground also checks each deploy that is on its way, with its image, and names those in `Hotfix.Replaces`.

**Cost.** A hotfix that would move the store of such a deploy is refused. After a revert or a staged deploy that the ground has not heard of, any changed path still keeps the first generation from beginning. The fix had no tester.

**Test.** `TestTheGroundChecksAHotfixOnAnImageThatIsOnItsWay`.
