# Tests of real processes that could not bear a stall

These were found by reading `cmd/lodestar` for what a stall of seconds in any one process would do. Only the last two were seen, with processes stopped at random for up to 4.5 s.

| Cause | Fix |
|---|---|
| Each node's address was drawn at random from 16 million. A run draws about a thousand, and two in use could be one | Each has a /24 of its own, from a counter |
| A log was asked for once, as soon as the app was proven, which can be before it has printed. A failure's log was looked for once, though it travels apart from the report | The tests wait for the text |
| `replicas` and completion give a node two or three seconds, and were asked once | The tests wait for the state that they expect |
| On a fast clock the default `rollout.deadline` is ten real seconds, and a start includes several syncs | The apps that should start have a long one |
| A node that had ended was killed again by its number, which another process may have by then | Only a living one is signalled |
| A removed app's port had to be silent, though another test's app may take it | That app must not be the one that answers |
| The container's test read one machine's data, though an agent that stalls in a rollout loses the app to another | It reads every machine's |
| The test that counts a silent cluster's troubles could cut it off just as it reported a stalled controller | It cuts the link after a report of the expected troubles alone |

At most 16 of these tests now run at once.

**Cost.** None to the product.
