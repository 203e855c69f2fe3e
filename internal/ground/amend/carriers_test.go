package amend_test

import (
	"slices"
	"testing"

	"lodestar/internal/protocol/spec"
)

func onCarrier(t *testing.T, terms string) spec.Fleet {
	return ships(t, "clusters:", "carriers: [{name: ku, "+terms+"}]\nclusters:", "via: eth0", "via: eth0, carrier: ku")
}

func TestAChangeOfACarriersTermsIsOneChange(t *testing.T) {
	r := start(ships(t))
	for _, step := range []struct {
		terms string
		want  []string
	}{
		{"rate: 1MB/s", []string{"bo: change bearer sat", "add carrier ku, from hub: 1 MB/s"}},
		{"rate: 2MB/s, budget: 1GB/month", []string{"carrier ku: 2 MB/s and 1 GB/month, from 1 MB/s"}},
		{"rate: 2MB/s, budget: 1GB/month", nil},
	} {
		if draft, err := r.apply(file(onCarrier(t, step.terms))); err != nil || !slices.Equal(draft.Changes, step.want) {
			t.Errorf("%s gives %q, %v", step.terms, draft.Changes, err)
		}
	}
}
