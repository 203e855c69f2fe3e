# A takeover, a handover or an older server refused what 4.0 had begun to write

**Found** by a tester (`presumed` 12, 14, 15 and 17).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| The app was down after a takeover | An immutable object had to get the new machine's address | It keeps the old one, with a note | `TestATakeoverPassesAnObjectThatCannotChange` |
| No Service could be made on 1.22 | That server refuses the `resourceVersion` which fences a creation | On that refusal it is made with none | `TestAServiceIsMadeOnAnOlderServer` |
| A handover failed if `env` replaced a variable with a source | The server merged the two sources | The chart's is applied as null | `TestHowAChartIsAdapted/taken` |
| A sidecar's image in a pod's annotation was not rewritten | All metadata was passed over | Annotations of pods are read | `TestHowAChartIsAdapted/named` |

**Cost.** The immutable object's image cannot be pulled while its machine is down. A Job whose pod names a shipped image in an annotation runs once more.
