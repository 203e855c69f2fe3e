# One fault in an alert's rule would stop every webhook

**Showed** only by reading. No input is known that makes a look fail.

**Cause.** The list of webhooks came from the look, whose error was dropped.

**Fix.** The list is read by itself, and a failed look is logged.

**Cost.** One more turn of the loop every two seconds.

**Test.** None fails without it, for want of such an input.
