# A held deploy ran once the crew added `--start-anyway`

**Found by** a tester of the latest fixes. A standby had missed a hold, and took over. An intent brought the hold, the crew then added `--start-anyway`, and the held generation ran.

**Cause.** [An earlier fix](lifted-hold-returns-with-an-intent.md) dropped an intent's holds while the site waited for the ground's answer, which has later word of them. The crew can end that wait with no answer.

**Fix.** The keepers set those holds aside before the intent is accepted. The record that ends the wait on the crew's word also puts them in force, and `hold-lost` names them. Those that an answer has since covered do not count.

**Cost.** One more record for such an intent, and a field in the keepers' value. After `--start-anyway`, the crew may have to lift a hold again.

**Test.** `TestAHoldThatAnIntentBroughtDuringADoubtOutlivesTheCrewsWaiver`.
