# A controller waited for a standby that could not have taken over

**Found by** the tester of [that wait](replaced-computer-acts-as-the-site.md), on real processes. Apps stayed down until the next contact.

| When | Cause | Fix |
|---|---|---|
| The site had gone back to one address | Only a retirement ended the expectation | So does a `node.yaml` with one controller |
| A site whose standby was [added later](added-standby-is-never-dialled.md) began to grow to three | It took its standby only from a charter with two addresses | It keeps the one that it has |
| A retired computer had come and gone | Retiring it again changed nothing | Each word of retirement counts |
| The node restarted itself for an upgrade | Every start waited | A process hands its knowledge on through its own restarts |

**Tests.** `TestAStandbyThatIsGivenUpIsNotAwaited`, `TestASiteThatGrowsKeepsItsAddedStandbyAndGainsNone`, `TestAControllerThatRestartsItselfDoesNotAwaitItsStandby`.
