# A revert deleted a hook that was at work in an init container

**Found by** a tester of clients and connectors.

**How it showed.** Without the right to list pods, a migration was cut short.

**Cause.** `hasBegun` then went by the Job's ready pods.

**Fix.** For a Job with init containers or probes, it goes by the active ones.

**Cost.** Such a hook that cannot start then needs `--abandon`.

**Test.** `TestAnAccountWithFewRights`: `initial`.
