package status

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/spec"
)

// changes names what a step changes on its cluster. It gives no values, since
// a variable may hold what its reader should not see.
func changes(before, after ledger.Step, was, is spec.App) []string {
	switch {
	case after.Removes():
		return []string{"removal"}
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
	for _, name := range slices.Sorted(maps.Keys(union(was.Env, is.Env))) {
		old, had := was.Env[name]
		if now, has := is.Env[name]; had != has || old != now {
			changed = append(changed, "env."+name)
		}
	}
	if len(was.Sealed)+len(is.Sealed) > 0 && before.Origin != after.Origin {
		changed = append(changed, "secrets (sealed afresh)")
	}
	was.Env, is.Env, was.Sealed, is.Sealed = nil, nil, nil, nil
	old, now := reflect.ValueOf(was), reflect.ValueOf(is)
	for i := range old.NumField() {
		if !reflect.DeepEqual(old.Field(i).Interface(), now.Field(i).Interface()) {
			name, _, _ := strings.Cut(old.Type().Field(i).Tag.Get("json"), ",")
			changed = append(changed, name)
		}
	}
	return changed
}

func union(a, b map[string]string) map[string]string {
	both := map[string]string{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}
