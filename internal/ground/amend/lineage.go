package amend

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// mostReplaced bounds what the ledger keeps of files. Past it, the next directory needs Overwrite.
const mostReplaced = 4 * spec.MaxSites

// checkLineage refuses a directory that would undo what someone else has applied. It must have described
// the fleet as it is, or as it was before some files were applied, and then bring back no value that those replaced.
func (d *Draft) checkLineage(input api.NewFleet, old spec.Fleet, charter message.Charter, edits ledger.Edits) error {
	if input.Overwrite || len(input.History) == 0 || len(d.Changes) == 0 {
		return nil
	}
	present := charter.Fingerprint(old)
	if slices.Contains(input.History, present.String()) {
		return nil
	}
	if edits.To != present || !slices.Contains(input.History, edits.From.String()) {
		return api.Errorf(api.Conflict,
			"this directory is older than the fleet, which was since changed from another; applying it would: %s. Use that directory, or give --overwrite", Summary(d.Changes))
	}
	_, come := d.differences(old, charter)
	replaced := func(value uint64) bool {
		_, found := slices.BinarySearch(edits.Replaced, value)
		return found
	}
	if slices.ContainsFunc(come, replaced) {
		return api.Errorf(api.Conflict, "this directory would undo a fleet file that was applied since; applying it would: %s. "+
			"Run init with the newest file, or give --overwrite", Summary(d.Changes))
	}
	return nil
}

// noteEdits adds this draft, which is a file's, to those before it. Any other change since then begins the list anew.
func (d *Draft) noteEdits(old spec.Fleet, charter message.Charter, edits ledger.Edits) {
	if present := charter.Fingerprint(old); edits.To != present || len(edits.Replaced) > mostReplaced {
		edits = ledger.Edits{From: present}
	}
	replaced, _ := d.differences(old, charter)
	d.Edits = &ledger.Edits{From: edits.From, To: d.Charter.Fingerprint(d.Fleet), Replaced: slices.Compact(slices.Sorted(slices.Values(append(replaced, edits.Replaced...))))}
}

// differences hashes the values that this draft takes away, and those that it puts in their stead, each with its site and its key.
func (d *Draft) differences(old spec.Fleet, charter message.Charter) (gone, come []uint64) {
	before, after := entries(old, charter), entries(d.Fleet, d.Charter)
	for node := range union(before, after) {
		if before[node] == after[node] {
			continue
		}
		was, is := before[node].values(), after[node].values()
		for key := range union(was, is) {
			if !bytes.Equal(was[key], is[key]) {
				gone, come = append(gone, hashValue(node, key, was[key])), append(come, hashValue(node, key, is[key]))
			}
		}
	}
	return gone, come
}

func hashValue(node contact.Node, key string, value []byte) uint64 {
	sum := digest.Of(wire.Encode([]any{node, key, append([]byte{}, value...)}))
	return binary.BigEndian.Uint64(sum[:])
}

func union[K comparable, V any](a, b map[K]V) map[K]V {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return both
}

// entry is what a fleet file says of one site, in JSON. The ground's has the keys that belong to no site.
type entry struct{ json, addresses, public, bearers string }

func entries(fleet spec.Fleet, charter message.Charter) map[contact.Node]entry {
	sites := map[contact.Node]any{}
	for _, relay := range fleet.Relays {
		sites[relay.Node] = relay
	}
	for _, cluster := range fleet.Clusters {
		sites[cluster.Node] = cluster
	}
	fleet.Relays, fleet.Clusters = nil, nil
	sites[fleet.Ground.Node] = fleet
	all := make(map[contact.Node]entry, len(sites))
	for _, member := range charter.Members {
		var bearers [][]byte
		for _, bearer := range member.Bearers {
			bearer.Grants = nil // they are not in the fleet file
			bearers = append(bearers, wire.Encode(bearer))
		}
		if member.Carrier.Name != "" {
			bearers = append(bearers, wire.Encode(member.Carrier))
		}
		all[member.Node] = entry{asJSON(sites[member.Node]), asJSON(member.Addresses), asJSON(member.Public), asJSON(bearers)}
	}
	return all
}

// asJSON is empty for a list with no items, however that was made.
func asJSON(value any) string {
	text, _ := json.Marshal(value) // the API carries all of these
	if string(text) == "[]" || string(text) == "null" {
		return ""
	}
	return string(text)
}

// values has every part of an entry by its path, so that a change to one label or bearer hides none to another.
func (e entry) values() map[string][]byte {
	values := map[string][]byte{}
	for key, text := range map[string]string{"site": e.json, "addresses": e.addresses, "public": e.public, "bearers": e.bearers} {
		flatten(values, key, []byte(text))
	}
	return values
}

// flatten adds a JSON value, or an object's fields. A list's items have no names, so each is its own path.
func flatten(values map[string][]byte, path string, text []byte) {
	var fields map[string]json.RawMessage
	var items []json.RawMessage
	if json.Unmarshal(text, &fields) == nil {
		for key, field := range fields {
			flatten(values, path+"\x00"+key, field)
		}
		return
	}
	values[path] = text
	if json.Unmarshal(text, &items) == nil {
		for _, item := range items {
			values[path+"\x00"+string(item)] = item
		}
	}
}
