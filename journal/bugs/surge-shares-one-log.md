# After a failed surge, the log was another instance's

**Who found it.** A tester of 4.0: `underway/logs-after-a-failed-surge-are-the-serving-instances` and `error-lines-are-sent-after-a-failed-surge-and-its-fix`.

**How it showed.** `logs`, and an exit's last words, were those of the release that had failed. After the next deploy, the running release's error lines never reached the logbook.

**Cause.** An app had one path for its log, and a surge has two writers. The second start renamed the first one's file, and the third deleted it. Its writer then rotated the successor's.

**Fix.** An instance that starts beside another takes a numbered log, which its record names. The agent shows that of the slot's own instance, and an exit has the words of the one that exited. The logbook reads them all. A start deletes the logs that nothing writes, but for the one that it follows.

**What it costs.** During and after a surge, an app's logs may take twice the room. If a machine goes back to 4.0 while an instance writes a numbered log, `logs` does not show that one until it starts again.

**Test.** `TestInstancesThatRunTogetherKeepTheirLogsApart`. `TestInstancesOutliveTheAgentAndAreAdopted` had expected two instances to share a file, and now reads both.
