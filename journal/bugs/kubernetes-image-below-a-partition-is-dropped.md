# The image of the pods below a partition was no longer served

**Found by** a tester of clients and connectors.

**How it showed.** After three upgrades of the canary, a pod below the partition was made again, and the registry answered 404.

**Cause.** A machine kept only an app's last three releases.

**Fix.** Each check of a ready version notes the releases whose images such pods, or a workload that is a hook, still name. They stay installed.

**Cost.** Their room on that machine. No other machine gets them, so those pods still cannot pull while it is down.

**Test.** `TestWhatChartsDo`: `partition`.
