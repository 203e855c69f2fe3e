# Suspicions about the cluster that needed no fix

| Suspicion | What we found |
|---|---|
| While a needed app runs nowhere, its users neither restart nor roll back | That is what `needs` asks for, and status says so. Starting them without the address was [a bug](bugs/start-without-a-needed-address.md). `discover` asks for that. `TestNothingStartsWithoutTheAddressOfWhatItNeeds` holds it |
| A rollout is `running` while a silent machine has the old code | A dead machine and one that is cut off look the same. To wait would stop every rollout at a site with one dead machine and no crew. Status names the machine, and it is among [the limits](../docs/promises.md#while-machines-are-silent) |
| `history` can say `unknown` of a superseded generation | By reading: the keepers store every outcome but that one, so a lost log takes it. The ground then does not know, and says so. To infer it would call a generation superseded that ran before a site was put back from images |
