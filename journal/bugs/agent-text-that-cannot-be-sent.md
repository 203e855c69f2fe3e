# An agent's text that could not be sent

**Showed as** `long-health-answer-crashes-no-agent` and `odd-file-name-does-not-mute-a-machine`.

**Cause.** An agent put errors into its status as they came. One quoted megabytes of a health answer, and the message passed the LAN's limit, which panicked. Another quoted a Latin-1 file name, so the controllers could not decode any answer of that machine.

**Fix.** Every text passes `order.Brief` on its way out: it is made UTF-8, and cut in the middle to 4 KiB, after secrets are masked. A health check reads at most 256 KiB of headers.

**Cost.** A health answer with longer headers now fails its check.

**Tests.** `TestAnyProblemOfAnInstanceOrAHookFailsItsGeneration`, `TestAMachineIsHeardWhateverKeepsItFromARelease`.
