# `wait` never ended behind a failed canary

**Seen.** It hung when it named only a later wave, or once the canary had been rolled back (`wait-ends-behind-a-failed-canary`).

**Cause.** It gave a halted row up only while another of its own rows showed the failure.

**Fix.** A row whose wave is halted by what became of an earlier one ends the wait, with exit code 4 and the reason. A manual wave is still waited for.

**Cost.** A script that waited through a halt, for someone to promote the wave, now gets 4.

**Test.** `TestAWaitEndsForAWaveThatIsHalted`.
