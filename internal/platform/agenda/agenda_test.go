package agenda_test

import (
	"strconv"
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

func TestKeysOfOneGroupAreTakenTogether(t *testing.T) {
	w, done := world.New(1), ""
	w.NewHost("node", func(p *world.Process) {
		a := agenda.New(p, 2, func(key int) int {
			done += strconv.Itoa(key)
			return 1
		})
		a.Group = func(key int) uint64 { return uint64(key % 3) }
		for key := range 8 {
			a.Add(key, 1)
		}
		a.Add(8, 0)
	}).Start()
	if w.Run(time.Second); done != "803614725" {
		t.Error(done)
	}
}
