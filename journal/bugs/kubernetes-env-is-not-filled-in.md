# References in a Kubernetes app's `env` stayed as typed

**Found by** a tester of clients and connectors.

**How it showed.** Pods got `postgres://app:$(PASSWORD)@db`.

**Cause.** `environment` did not call `ExpandEnv`.

**Fix.** It does, for generations that are saved from now on. The Secret gets another name, and the version does not, so that an upgrade of the agent repeats no hook.

**Cost.** None.

**Test.** `TestWhatChartsDo`: `references`.
