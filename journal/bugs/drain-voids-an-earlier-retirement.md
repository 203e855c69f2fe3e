# A drain that overtook a retirement voided it

**Found by** the tester of the core, as a lead, and then shown by a test of every order of three requests.

**Cause.** A drain leaves a retired machine retired. But if it arrived first, the retirement was older, and was passed over, so a stateful replica stayed where it was.

**Fix.** A machine's duty says which older requests only drains have followed. A retirement or an enlistment among those still counts when it arrives.

**Cost.** One number in a drained machine's duty.

**Test.** `TestTheGroundsWordsOnAMachineGiveOneResultInAnyOrder`.
