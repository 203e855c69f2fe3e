package api

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"lodestar/internal/protocol/spec"
)

func TestInputIsCheckedAtAnyDepth(t *testing.T) {
	long := strings.Repeat("é", MaxText)
	for want, request := range map[string]any{
		"":             Submission{Spec: spec.App{Env: map[string]string{"A": long}}, Secrets: spec.Secrets{"B": "\xff"}},
		"labels must":  Trial{Submission: Submission{Waves: &Waves{First: []Targets{{Labels: map[string]string{"\xe9": ""}}}}}},
		"app has":      Steering{App: long},
		"clusters has": OneOff{Targets: Targets{Clusters: make([]string, MaxList+1)}},
		"notBefore":    Submission{NotBefore: time.Date(9999, 12, 31, 23, 0, 0, 0, time.FixedZone("", -7200))},
	} {
		if refusal := CheckInput(request); (refusal == nil) != (want == "") || refusal != nil && !strings.Contains(refusal.Message, want) {
			t.Errorf("got %v, want %q", refusal, want)
		}
	}
	if short := Excerpt("\xff" + long); len(short) > MaxText || !utf8.ValidString(short) {
		t.Errorf("an excerpt of %d bytes", len(short))
	}
	if _, err := Unix(1 << 62).MarshalJSON(); err != nil {
		t.Error(err)
	}
}

func TestTheReplicaThatDiffersIsMarked(t *testing.T) {
	for want, third := range map[bool]Replica{true: {Index: 2, Applied: 5, Digest: "b"}, false: {Index: 2, Applied: 4, Digest: "b"}} {
		replicas := []Replica{{Index: 0, Applied: 5, Digest: "a"}, {Index: 1, Applied: 5, Digest: "a"}, third}
		if markDifferences(replicas); replicas[0].Differs || replicas[1].Differs || replicas[2].Differs != want {
			t.Errorf("%+v", replicas)
		}
	}
}
