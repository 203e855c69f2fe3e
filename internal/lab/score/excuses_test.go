package score_test

import (
	"maps"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

func TestHarmlessFaultsExcuseNothing(t *testing.T) {
	usual := files
	t.Cleanup(func() { files = usual })
	const skews = `{"at":"10s","fault":"skew-clock","target":"cluster/c/controller/0","for":"2s","by":"5s"}
{"at":"11s","fault":"skew-clock","target":"cluster/c/controller/0","for":"2s","by":"5s"}
`
	const kills = `{"at":"10s","fault":"kill","target":"cluster/c/controller/0","for":"2s"}
{"at":"11s","fault":"kill","target":"cluster/c/controller/1","for":"2s"}
`
	const laterGroundSkew = `{"at":"1h50m0s","fault":"skew-clock","target":"ground/0","for":"1s","by":"24h"}
`
	goesBack := map[string]record.Event{"p": start(0, "p", 2, 0), "q": stop(1, "p"), "x": start(7000, "x", 2, 0), "y": stop(7100, "x")}
	for faults, wrong := range map[string]map[string]record.Event{skews: goesBack, kills: goesBack, laterGroundSkew: {"shown 3": shown(5115, 10, 3)}} {
		files = maps.Clone(usual)
		files[scenario.HeaderFile] = append([]byte("rough: true\n"), usual[scenario.HeaderFile]...)
		files[scenario.FaultsFile] = []byte(faults)
		events := correct()
		maps.Copy(events, wrong)
		if len(check(t, events).Broken) == 0 {
			t.Errorf("a wrong record passes with the faults %s", faults)
		}
	}
}
