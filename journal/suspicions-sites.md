# Suspicions about sites that needed no fix

| Suspicion | What we found |
|---|---|
| With a stalled disk and then a power cut, an agent can forget that a newer generation began | It can, but after a power cut it starts nothing without a permit, which the keepers decide. `TestAnAgentWhoseDiskTookNoRecordStartsNothingOlderAfterAPowerCut` |
| The checker excuses a broken release that stays on a small site after a lost disk | Only for that app, until another release has run, and only if the ground had shown none running. Nobody is then left who knows of a good one |
| The checker excuses a required deploy that waits for an operator, though it was saved after an override | Only if the ground saved it before it heard of the override. The keepers that were given up may have had the link, and run its hook |
