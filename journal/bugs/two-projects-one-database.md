# A second Compose project's `db` replaced the first's, and got its data

**Found** by a tester (`afield` 1).

**Showed.** Two converted projects each had a service `db`. Applying the second stopped the first's database, and started on its volume.

**Cause.** An app has its service's name, and nothing recorded the project.

**Fix.** `convert` writes `COMPOSE_PROJECT_NAME` in `env`, and the ground refuses a deploy that would replace an app, or get kept data, with another value. A prefix in each name was rejected, since a project that is converted again would leave its volumes behind. Sets cannot tell either: two directories with the same file names are taken for one.

**Cost.** Files that 4.0 wrote lack the variable, and are guarded only once it is added.

**Test.** `TestOneProjectsServiceDoesNotReplaceAnothers`.
