package agenda_test

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/agenda"
)

func TestPressingWorkPassesAndOtherCallbacksRunBetweenSlices(t *testing.T) {
	w, done := world.New(1), ""
	w.NewHost("node", func(p *world.Process) {
		var a *agenda.Agenda[string]
		a = agenda.New(p, 2, func(key string) int {
			if done += key; key == "c" {
				p.Post(func() {
					done += "|"
					a.Add("a", 1)
					a.Add("f", 0)
					a.Add("f", 1)
				})
			}
			return 1
		})
		for key := range strings.SplitSeq("fedcbg", "") {
			a.Add(key, 1)
		}
		a.Finish("g")
		a.Finish("g")
	}).Start()
	if w.Run(time.Second); done != "gbc|fdea" {
		t.Error(done)
	}
}
