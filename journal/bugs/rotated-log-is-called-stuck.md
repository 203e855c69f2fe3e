# A rotated log raised `outbox-stuck`

**Showed** to a tester of the core. It came from the fix that alerts of a file that is left open.

**Cause.** An open file was timed by its name.

**Fix.** It is timed by its inode.

**Cost.** None.

**Test.** `TestALogThatIsRotatedIsNotTheSameOpenFile`.
