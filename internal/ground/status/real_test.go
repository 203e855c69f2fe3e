package status_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestContactsShowPlannedBesideReal(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	r.open(time.Minute, 21*time.Minute)
	r.surveys = map[contact.Link]contact.Survey{{From: 1, To: 4}: {Speed: 40, Planned: 5, Kept: 4, Unplanned: 1, Late: -60, Length: 150}}
	early := contact.Contact{From: 1, To: 4, Start: r.began, End: r.began.Add(21 * time.Minute), Rate: 400}
	r.loads = []schedule.Load{{Contact: early, Cargo: []schedule.Cargo{{Cluster: 4, App: lt.App, Bytes: 77}}}}
	contacts, err := r.view(lt.Admin).Contacts("c", time.Hour)
	if err != nil || len(contacts) != 2 {
		t.Fatal(contacts, err)
	}
	want := api.RealLink{Rate: 400, Planned: 5, Kept: 4, Unplanned: 1, LateSeconds: -60, LastsSeconds: 1800}
	if out, back := contacts[0], contacts[1]; out.Rate != 1000 || out.Booked != 77 || out.Real == nil || *out.Real != want || back.Real != nil {
		t.Errorf("out: %+v, really %+v; back: %+v", out, out.Real, back)
	}
}
