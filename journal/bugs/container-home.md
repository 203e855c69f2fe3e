# A container's `HOME` is not always its data directory

**Showed** to the tester of the clients: with `USER node`, what an app kept in `$HOME` was gone at its next start. The manual of 7496711 promised that it is kept.

**Cause.** As under Docker, and as in 7496711, `HOME` is the home that the image gives its user. That is in the writable layer.

**What was weighed.**
- Always the data directory. Images keep programs and settings in that home, as `pip install --user` does. They work today, and would fail at their first restart after an upgrade of Lodestar, where no rollback of the app helps.
- The data directory if the image's home looks unused. A release that added one file there would move `HOME`, and its data would seem gone.
- Keeping the image's home as a volume. It would hide the next release's files there.

Only the app's author knows which is meant, and `env: {HOME: /lodestar/data}` says it.

**Fix.** So the author is asked, where it matters: a deploy of a stateful container is refused if `HOME` would lie outside its data and volumes, and its `env` sets none. The ground finds `/etc/passwd` as it verifies the layers. Refusing whenever a user is named would have needed no such reading, but also stops every numeric user that has no home. What runs already, and rollbacks, are untouched.

**Test.** `TestAStatefulContainerWhoseHomeIsNotKeptMustChooseIt`.
