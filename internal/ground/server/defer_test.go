package server

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

func (r *rig) planContact(after time.Duration) {
	r.t.Helper()
	from := int(after.Seconds())
	// The first contact is there so that no earlier plan's stays.
	plan := fmt.Appendf(nil, "a contact +0 +1 %d 1 1\na range +0 +1 %[1]d 1 1\n", moon.Node)
	plan = fmt.Appendf(plan, "a contact +%d +%d 1 %d 100000\na range +%[1]d +%[2]d 1 %[3]d 1\n", from, from+7200, moon.Node)
	await(r, func(done func(api.Amendment, error)) {
		r.ground.ApplyPlan(admin, api.NewPlan{Name: "plan.ionrc", File: plan, Epoch: world.Epoch, RequestID: after.String()}, done)
	})
}

func TestAContactThatIsAddedBringsWhatWasPiledUpForALaterOne(t *testing.T) {
	r := newRig(t)
	r.planContact(30 * 24 * time.Hour)
	for range 6 {
		r.deploy(message.Routine)
	}
	deferred := func() bool {
		return await(r, func(done func(bool, error)) {
			ground.Read(r.ground, admin, func(v status.View) (bool, error) { return v.Planner.Forecast(moon.Node, r.app).Deferred, nil }, done)
		})
	}
	if !deferred() {
		t.Fatal("a pile is prepared a month ahead")
	}
	if r.planContact(2 * time.Hour); deferred() {
		t.Error("the pile still waits for the later contact")
	}
}
