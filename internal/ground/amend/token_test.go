package amend_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const shipsFile = `
ground: {node: 1, addresses: [10.0.0.1, 10.0.0.2, 10.0.0.3]}
relays: [{name: hub, node: 2, storage: 1GB, addresses: [10.1.0.1]}]
clusters:
  - {name: ada, node: 3, machines: 1, quota: 1GB, labels: {ring: one}, addresses: [10.2.0.1, 10.2.0.2, 10.2.0.3], keyVersion: 1}
  - {name: bo, node: 4, machines: 1, quota: 2GB, addresses: [10.3.0.1], bearers: [{name: sat, to: hub, via: eth0}]}
`

func ships(t testing.TB, replacements ...string) spec.Fleet {
	t.Helper()
	fleet, err := spec.ParseFleet("fleet.yaml", []byte(strings.NewReplacer(replacements...).Replace(shipsFile)))
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

// running is a fleet as its ground has it.
type running struct {
	fleet   spec.Fleet
	charter message.Charter
	facts   amend.Facts
}

func start(fleet spec.Fleet) *running {
	charter := authority.Charter(fleet, new(contact.Plan).Encode())
	locate := func(message.Charter) []string { return charter.Ground().Addresses }
	return &running{fleet, charter, amend.Facts{Root: keys.NewRing(authority.Private(fleet.Ground), charter), Locate: locate}}
}

func (r *running) apply(input api.NewFleet) (amend.Draft, error) {
	members, err := wire.Decode[[]message.Member](input.Members)
	if err != nil {
		return amend.Draft{}, err
	}
	draft, err := amend.Fleet(r.fleet, r.charter, input, members, r.facts, epoch)
	if err == nil {
		r.fleet, r.charter, r.facts.Former = draft.Fleet, draft.Charter, draft.Former
	}
	if draft.Edits != nil {
		r.facts.Edits = *draft.Edits
	}
	return draft, err
}

func file(fleet spec.Fleet) api.NewFleet {
	return api.NewFleet{Fleet: fleet, Members: wire.Encode(message.MembersOf(fleet)), KeepKeys: true}
}

// directory is what init writes after each of some fleets in turn.
func directory(fleets ...spec.Fleet) (input api.NewFleet) {
	for _, fleet := range fleets {
		input.Fleet, input.Members = fleet, wire.Encode(authority.Members(fleet))
		input.History = append(input.History, authority.Charter(fleet, nil).Fingerprint(fleet).String())
	}
	input.Endorsement = authority.EndorseMembers(input.Members)
	return input
}

func expect(t *testing.T, what string, err error, refusal string) {
	t.Helper()
	if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
		t.Errorf("%s: got %v, want %q", what, err, refusal)
	}
}

var newSite = []string{"clusters:", "clusters:\n  - {name: cy, node: 5, machines: 1, quota: 1GB, addresses: [10.4.0.1]}"}

func TestAFileChangesWhatItsDirectoryWould(t *testing.T) {
	for _, edit := range [][]string{
		{"ring: one", "ring: two"}, {"2GB", "3GB"}, {"storage: 1GB", "storage: 5GB"}, {"10.2.0.3", "10.2.0.9"}, {"4, machines: 1", "4, machines: 2"},
		{"via: eth0}", "via: eth0}, {name: lte, via: wwan0}"}, {"[10.1.0.1]", "[10.1.0.1], public: [10.1.0.1, 192.0.2.1]"},
	} {
		byFile, fileErr := start(ships(t)).apply(file(ships(t, edit...)))
		byRoot, rootErr := start(ships(t)).apply(directory(ships(t), ships(t, edit...)))
		byFile.Edits = nil
		if fileErr != nil || rootErr != nil || len(byFile.Changes) != 1 || !reflect.DeepEqual(byFile, byRoot) {
			t.Errorf("%q: the file gives %+v, %v, and the directory %+v, %v", edit, byFile, fileErr, byRoot, rootErr)
		}
	}
}

func TestATokenAloneAddsNoKeyAndStrandsNoSite(t *testing.T) {
	for refusal, edit := range map[string][]string{
		"cannot give it version 2":        {"keyVersion: 1", "keyVersion: 2"},
		"a replaced key cannot come back": {"keyVersion: 1", "keyVersion: 0"},
		"keeps its name, number and role": {"node: 3", "node: 7"},
		"cannot go back to one":           {", 10.2.0.2, 10.2.0.3", ""},
		"the ground's computers are at":   {"10.0.0.3", "10.0.0.9"},
		"at which bearers call it":        {"10.1.0.1", "10.1.0.9"},
		"none of the ways that reach it":  {"eth0", "eth1"},
	} {
		input := file(ships(t, edit...))
		input.ForceBearers = []string{"bo", "hub"}
		_, err := start(ships(t)).apply(input)
		expect(t, edit[1], err, refusal)
	}
	restored := start(ships(t))
	restored.facts.Installed = map[contact.Node]uint32{4: 1}
	_, err := restored.apply(file(ships(t)))
	expect(t, "a backup with an earlier key", err, "a key that was replaced")
}

func TestAFileAddsASiteThatNobodyCanSpeakFor(t *testing.T) {
	grown := ships(t, newSite...)
	input := file(grown)
	input.Members = wire.Encode(keys.SeededAuthority(2).Members(grown))
	draft, err := start(ships(t)).apply(input)
	if added, _ := draft.Charter.Member(5); err != nil || !reflect.DeepEqual(added.Keys, keys.NoKeys()) {
		t.Errorf("the new site has the keys %+v: %v", added.Keys, err)
	}

	members := authority.Members(grown)
	members[2].Keys.Signing, members[2].Keys.Ticketed = keys.NoKeys().Signing, true
	input = directory(ships(t), grown)
	input.Members, input.Endorsement = wire.Encode(members), nil
	_, err = start(ships(t)).apply(input)
	expect(t, "with only a key for its hops", err, "cannot add its key")

	earlier := start(ships(t))
	earlier.charter.Members[0].Level = level.Third
	_, err = earlier.apply(file(grown))
	expect(t, "at a ground that may go back to 3.1", err, "cannot add its key")
}

func TestARestoredGroundAsksForNoTicketThatASiteMayHave(t *testing.T) {
	for _, restored := range []bool{false, true} {
		ground := start(ships(t))
		ground.facts.Restored = restored
		draft, err := ground.apply(file(ships(t, newSite...)))
		if warnings := strings.Join(draft.Warnings, "\n"); err != nil || strings.Contains(warnings, "returns by itself") != restored {
			t.Errorf("restored is %v, and it warns %q: %v", restored, warnings, err)
		}
	}
}

func TestOnlyTheRootAddsASite(t *testing.T) {
	grown := directory(ships(t), ships(t, newSite...))
	members := authority.Members(grown.Fleet)
	members[2].Keys = keys.SeededAuthority(2).Members(grown.Fleet)[2].Keys
	forged, unsigned := grown, grown
	forged.Members, unsigned.Endorsement = wire.Encode(members), nil
	_, err := start(ships(t)).apply(forged)
	expect(t, "with a key of the sender's own", err, "cannot add its key")
	_, err = start(ships(t)).apply(unsigned)
	expect(t, "with no endorsement", err, "cannot add its key")
	_, err = start(ships(t)).apply(grown)
	expect(t, "as init wrote it", err, "")

	earlier := start(ships(t))
	earlier.charter.Members[0].Level = level.Third
	_, err = earlier.apply(unsigned)
	expect(t, "as 3.1 wrote it, at its level", err, "")
}

func TestATokenCannotSpoilTheGroundsEndorsement(t *testing.T) {
	r, members := start(ships(t)), authority.Members(ships(t))
	members[0].Keys.Endorsement = nil
	_, err := r.apply(api.NewFleet{Fleet: ships(t, "2GB", "3GB"), Members: wire.Encode(members)})
	if err != nil || !authority.Private(r.fleet.Ground).BelongsTo(r.charter) {
		t.Errorf("no site would take the charter: %v", err)
	}
}

func TestAFileRetiresASiteAndBringsItBack(t *testing.T) {
	r, without := start(ships(t)), ships(t)
	before := slices.Clone(r.charter.Members)
	without.Clusters = without.Clusters[1:]
	input := file(without)
	_, err := r.apply(input)
	expect(t, "left out", err, "--retire ada")
	input.Retire = []string{"ada"}
	_, err = r.apply(input)
	expect(t, "named", err, "")
	if _, err = r.apply(file(ships(t))); err != nil || !reflect.DeepEqual(r.charter.Members, before) {
		t.Errorf("it came back as %+v: %v", r.charter.Members, err)
	}
}

func TestADirectoryFollowsFilesOnlyIfItUndoesNone(t *testing.T) {
	relabelled, both := []string{"ring: one", "ring: two"}, []string{"ring: one", "ring: two", "2GB", "3GB"}
	for name, c := range map[string]struct {
		input   api.NewFleet
		refusal string
	}{
		"as it was":            {directory(ships(t)), "would undo a fleet file"},
		"from the first file":  {directory(ships(t), ships(t, slices.Concat(relabelled, newSite)...)), "would undo a fleet file"},
		"from the second only": {directory(ships(t), ships(t, slices.Concat(both[2:], newSite)...)), "would undo a fleet file"},
		"from both":            {directory(ships(t), ships(t, slices.Concat(both, newSite)...)), ""},
		"from a later one":     {directory(ships(t), ships(t, "ring: one", "ring: three", "2GB", "4GB")), ""},
		"another's":            {directory(ships(t, slices.Concat(both, newSite)...)), "older than the fleet"},
	} {
		r := start(ships(t))
		for _, edit := range [][]string{relabelled, both} {
			_, err := r.apply(file(ships(t, edit...)))
			expect(t, name, err, "")
		}
		_, err := r.apply(c.input)
		expect(t, name, err, c.refusal)
	}
}

func TestADirectoryThatChangesOneLabelUndoesNoOther(t *testing.T) {
	r := start(ships(t))
	_, err := r.apply(file(ships(t, "ring: one", "ring: one, deck: aft")))
	expect(t, "the file", err, "")
	_, err = r.apply(directory(ships(t), ships(t, "ring: one", "ring: one, flag: red")))
	expect(t, "from before the file", err, "would undo a fleet file")
	_, err = r.apply(directory(ships(t), ships(t, "ring: one", "ring: one, deck: aft, flag: red")))
	expect(t, "from the file", err, "")
}

func BenchmarkOneLabelOf20000Sites(b *testing.B) {
	fleet := ships(b)
	for ship := fleet.Clusters[1]; len(fleet.Clusters) < 20_000; {
		ship.Node++
		ship.Name = fmt.Sprint("ship-", ship.Node)
		fleet.Clusters = append(fleet.Clusters, ship)
	}
	started := start(fleet)
	fleet.Clusters = slices.Clone(fleet.Clusters)
	fleet.Clusters[0].Labels = nil
	input := file(fleet)
	for b.Loop() {
		r := *started
		if draft, err := r.apply(input); err != nil || len(draft.Changes) != 1 {
			b.Fatal(draft.Changes, err)
		}
	}
}
