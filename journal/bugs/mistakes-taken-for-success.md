# Mistakes that passed for success

| Showed as | Cause | Fix |
|---|---|---|
| `POST /v1/generations?dryRun=true` saved | Unknown query keys were ignored | They are refused, as unknown fields are |
| `token create >/dev/full` exited 0 | Nobody looked at errors on standard output | `cli.Run` does, once, for every command |
| `status` of a mistyped app exited 0 | An empty list is a sound answer of the API | The command asks whether the app exists |
| Any app could be saved with `runtime: lodestar` | Only the agent refused it, a link away | It is refused at submission |

**Cost.** Scripts that sent stray query keys, or asked for the status of an app before its first deploy, now get an error.

**Tests.** `TestSmallRequestsGetSmallAnswersAndMistakesAreRefused`, `TestACommandWhoseOutputIsLostFails`.
