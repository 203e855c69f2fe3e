# Tests that took a chance

These were found by reading, and none was seen to fail.

- nginx was given a port on 127.0.0.1 that had been free a moment before. It now listens at the first replica's address, which no other test has.
- `TestASecondComputerWithANodesKeysIsKeptOutAndNamed` asked for a node's health once, with half a second's patience. It now waits for the answer.
