package agent

import (
	"slices"
	"testing"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

type lentDepot struct{ depot.Depot }

func (lentDepot) Lent() {}

func TestAnAgentKeepsNoSpareInAControllersDepot(t *testing.T) {
	for store, keeps := range map[depot.Depot]bool{&bench{}: true, lentDepot{}: false} {
		s := &slot{agent: &Agent{config: Config{Depot: store}}}
		s.Version, s.Previous = &order.Version{Release: digest.Sum{2}}, digest.Sum{1}
		if kept := s.appendReleases(nil); slices.Contains(kept, s.Previous) != keeps || !slices.Contains(kept, s.Version.Release) {
			t.Errorf("in a %T, it keeps %v", store, kept)
		}
	}
}
