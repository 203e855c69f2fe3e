# An update that a policy refused was made by deleting the object

**Found** by the fourth tester of the clients (find 2): a `ValidatingAdmissionPolicy` refused to scale a Deployment down. It was deleted with all its pods and made again, and the generation was `running`.

**Cause.** A policy answers 422 by default, as the server does for an immutable field. The dry run that follows is a creation, which a rule on updates never refuses.

**Fix.** A 422 in which the server names a policy or a webhook fails the generation.

**Cost.** A field that only a policy makes immutable can no longer be changed by a deploy. The server checks its own immutable fields first, so a change to one is still made by replacement, which no rule on updates sees.

**Test.** `TestChangesThatAPlainApplyCannotMake`: `policy`.
