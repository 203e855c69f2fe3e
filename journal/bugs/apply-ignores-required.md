# `apply` ignored a `required` that was added to a file

**Found by** the tester of clients and connectors. A file gained `required: true` while its generation still waited. `apply` called it unchanged, and the next commit skipped its migration.

**Cause.** The comparison looked at the release, version, spec and secrets, and `required` is none of those.

**Fix.** A required file differs wherever its generation is not required and is not known to have begun.

**Cost.** If it has begun and the report is still on its way, its hook runs again under the new generation.

**Test.** `TestAFileThatBecomesRequiredIsSavedAgainWhileItWaits`.
