package status

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/ground/ledger"
)

// changes names what a step changes on its cluster. It gives no values, since
// a variable may hold what its reader should not see.
func changes(cluster string, before, after ledger.Step, from, to ledger.Generation) []string {
	switch {
	case after.Purge:
		return []string{"removal, deleting its data"}
	case after.Removes():
		return []string{"removal, keeping its data"}
	case after.ChangesSettings():
		to.Spec, _ = to.SpecOn(cluster).Onto(from.SpecOn(cluster))
		to.Specs = nil
		return append(settingChanges(cluster, from, to), "on the running release")
	case after.LastGood && after.Hotfix != nil:
		return []string{"back to a good release that is there"}
	case len(after.Undone) > 0:
		return []string{fmt.Sprintf("back to what it ran before generation %d", after.Undone[0])}
	case after.LastGood:
		return []string{"back to the last good release"}
	case before.Removes():
		return []string{"install"}
	case before.LastGood:
		return []string{"release"}
	}
	var changed []string
	if before.Release != after.Release {
		changed = append(changed, "release")
	}
	if before.Version != after.Version {
		changed = append(changed, "version")
	}
	changed = append(changed, settingChanges(cluster, from, to)...)
	wasLiteral, isLiteral := from.SpecOn(cluster).Literal(), to.SpecOn(cluster).Literal()
	for _, key := range slices.Concat(wasLiteral, isLiteral) {
		if slices.Contains(wasLiteral, key) != slices.Contains(isLiteral, key) && !slices.Contains(changed, key) {
			changed = append(changed, key+" (its meaning)")
		}
	}
	sealed := len(from.SpecOn(cluster).Sealed)+len(to.SpecOn(cluster).Sealed) > 0
	if sealed && before.Origin != after.Origin && maps.Equal(from.FingerprintsOn(cluster), to.FingerprintsOn(cluster)) {
		changed = append(changed, "secrets (sealed afresh)")
	}
	return changed
}

// settingChanges names the variables, secrets and other keys in which two deploys differ on a cluster.
func settingChanges(cluster string, from, to ledger.Generation) (changed []string) {
	was, is := from.SpecOn(cluster), to.SpecOn(cluster)
	for _, name := range slices.Sorted(maps.Keys(union(was.Env, is.Env))) {
		old, had := was.Env[name]
		if now, has := is.Env[name]; had != has || old != now {
			changed = append(changed, "env."+name)
		}
	}
	oldPrints, newPrints := from.FingerprintsOn(cluster), to.FingerprintsOn(cluster)
	for _, name := range slices.Sorted(maps.Keys(union(oldPrints, newPrints))) {
		if oldPrints[name] != newPrints[name] {
			changed = append(changed, "secrets."+name)
		}
	}
	was.Env, is.Env, was.Sealed, is.Sealed = nil, nil, nil, nil
	was.Derived, was.Signature = is.Derived, is.Signature
	old, now := reflect.ValueOf(was), reflect.ValueOf(is)
	for i := range old.NumField() {
		if !reflect.DeepEqual(old.Field(i).Interface(), now.Field(i).Interface()) {
			name, _, _ := strings.Cut(old.Type().Field(i).Tag.Get("json"), ",")
			changed = append(changed, name)
		}
	}
	return changed
}

// entryChanges is settingChanges with each entry of a map or a section by itself, as in files.NAME or health.http.
// Two directories may differ in one entry for good, and that mends no other.
func entryChanges(cluster string, from, to ledger.Generation) (changed []string) {
	entriesOf := func(generation ledger.Generation, key string) (entries map[string]json.RawMessage) {
		var keys map[string]json.RawMessage
		encoded, _ := json.Marshal(generation.SpecOn(cluster))
		_ = errors.Join(json.Unmarshal(encoded, &keys), json.Unmarshal(keys[key], &entries)) // what is no object has no entries
		return entries
	}
	for _, key := range settingChanges(cluster, from, to) {
		was, is, before := entriesOf(from, key), entriesOf(to, key), len(changed)
		for _, name := range slices.Sorted(maps.Keys(union(was, is))) {
			if !bytes.Equal(was[name], is[name]) {
				changed = append(changed, key+"."+name)
			}
		}
		if len(changed) == before {
			changed = append(changed, key)
		}
	}
	return changed
}

func union[V any](a, b map[string]V) map[string]V {
	both := map[string]V{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}
