package main

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

// newStationWithPasses has two minutes of contact with mars in every six hours, from three hours on. Each carries 120 kB.
func newStationWithPasses(t *testing.T) *station {
	t.Helper()
	home, plan := t.TempDir(), "a range +0 +864000 1 2 1\n"
	for start := 3 * 3600; start < 864000; start += 6 * 3600 {
		plan += fmt.Sprintf("a contact +%[1]d +%[2]d 1 2 1000\na contact +%[1]d +%[2]d 2 1 1000\n", start, start+120)
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan)
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf("ground: {node: 1, addresses: %s}\nclusters: [{name: mars, node: 2, machines: 1, quota: 10MB, addresses: %s}]\n", addresses(), addresses()))
	return install(t, home, 1)
}

// deployOfTwoPasses gives the arguments of a deploy that is too large for one.
func deployOfTwoPasses(t *testing.T) string {
	dir, noise := t.TempDir(), make([]byte, 160_000)
	must(rand.Read(noise))
	write(t, filepath.Join(dir, "files", "noise"), string(noise))
	return "deploy --cluster mars -f " + write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: maps}\nspec: {artifact: files, command: [cat, noise]}\n")
}

func TestContactTimeIsAskedForAndBookedOnlyOnceItIsApplied(t *testing.T) {
	t.Parallel()
	s, far := newStationWithPasses(t), newReceiver(t)
	client, file := s.client(), filepath.Join(t.TempDir(), "more.csv")
	_, secret, err := client.AddWebhook(t.Context(), far.URL)
	if err != nil {
		t.Fatal(err)
	}
	far.accept(secret)
	s.run("contacts wanted", 0, "No release would come sooner")
	s.run("contacts apply --merge "+write(t, file, must(client.WantedContacts(t.Context(), api.WantedQuery{})).Text), 0, "Nothing changes")
	s.run("contacts wanted --site venus", 2, "venus")
	s.run("contacts wanted --most 0s", 2, "--most")

	passes := func() []api.Contact { return must(client.Contacts(t.Context(), "mars", 9*24*time.Hour)) }
	eta := func() time.Time { return *must(client.Status(t.Context(), api.Query{App: "maps"}))[0].ETA }
	planned := passes()
	s.run(deployOfTwoPasses(t), 0, "A window is too short", "maps to mars", "contacts wanted --app maps")
	s.run("contacts wanted --notice 4h", 0, "No release would come sooner")
	s.run("contacts wanted --format ion", 0, "# 1. ground to mars", "maps on mars")
	s.with("LODESTAR_TOKEN="+s.run("token create vee --role viewer --app other", 0)).run("contacts wanted", 0, "No release would come sooner")
	far.takes(t, "alert.began contact-wanted/mars")
	s.run("alerts", 0, "contacts wanted --site mars")
	if eta().Before(planned[2].Start) {
		t.Fatalf("it is booked for %v, on time that was not granted", eta())
	}

	request := s.run("contacts wanted --site mars", 0, "ground,mars,", "mars,ground,")
	s.run("contacts apply "+write(t, file, request), 2, "--merge")
	s.run("contacts apply --merge "+file, 0, "1 contacts lengthened")
	granted := passes()
	if len(granted) != len(planned) || !granted[0].End.After(planned[0].End) || !granted[2].End.Equal(planned[2].End) {
		t.Errorf("%d contacts became %d, of which the first are %+v", len(planned), len(granted), granted[:3])
	}
	eventually(t, "an earlier time", func() bool { return eta().Before(granted[0].End) })
	if again := s.run("contacts wanted", 0); strings.Contains(again, "maps") {
		t.Errorf("it still asks:\n%s", again)
	}
	far.takes(t, "alert.began contact-wanted/mars", "alert.ended contact-wanted/mars")
}

func TestConsoleListsWantedContactTime(t *testing.T) {
	t.Parallel()
	s := newStationWithPasses(t)
	b := s.console()
	s.run(deployOfTwoPasses(t), 0)
	b.goTo("c", "Contacts")
	b.press("Ask for more time")
	b.sees("ground to mars", "maps on mars")
	b.fill("Minutes of notice", "600")
	b.sees("No release would come sooner")
}
