# A chart's variable shadowed a secret, and pods got the wrong image or none

**Found by** testers who read Kubernetes' documents and real charts.

**Causes.** `env` overrides `envFrom`, so a chart's placeholder won over the sealed secret. Only `image` fields were rewritten, and not image volumes or arguments. They were pinned to the manifest for the agent's processor, which leaves a node no choice.

**Fix.** A container's variable that the app sets too is pointed at the app's Secret. `kube.Mentions` finds every name of an image, for rendering, moves and removals alike. A name with builds for several processors is pinned to an index, which the agent makes from the builds that were saved.

**The trap.** A Job runs again when its rendering differs. To render an existing generation in the new way would repeat its Jobs at an upgrade of Lodestar, again when the site went back, and would change a password at the next restart. So the ground sets `Derived.Adapts` on a new deploy, at level 4, and only where it changes something. That makes it a version of its own, so a revert undoes it. Below level 4 the deploy is warned.

**Not chosen.** To drop the chart's entry would leave Helm's on a workload that was handed over. To refuse the clash would shut out charts such as Grafana's, which always set their password.

**Cost.** A Job with such an image or variable runs once more, at the first deploy at level 4. A value that only looks like a shipped image's name and tag is rewritten too.

**Tests.** `TestHowAChartIsAdapted` and `TestAChartIsAdaptedOnlyWhereThatChangesItAndTheSiteCannotGoBack`.
