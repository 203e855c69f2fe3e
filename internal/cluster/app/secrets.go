package app

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// Unseal opens a secret that was sealed to the cluster.
type Unseal func(label string, sealed []byte) ([]byte, error)

// open gives the values of a set of secrets. One whose key has gone cannot be masked, and is empty.
func (r *Record) open(unseal Unseal, sealed map[string][]byte) spec.Secrets {
	secrets, _ := spec.App{Sealed: sealed}.Unseal(r.App, unseal)
	return secrets
}

// sameSecrets compares two versions' secrets by their values, since each deploy seals them afresh.
func (r *Record) sameSecrets(x, y *order.Version, unseal Unseal) bool {
	first, err := x.Spec.Unseal(r.App, unseal)
	return err == nil && maps.Equal(first, r.open(unseal, y.Spec.Sealed))
}

// FormerSecrets is the Former of a record whose generation has just begun. Sets are told apart by their values, since each deploy seals them afresh.
func (r *Record) FormerSecrets(previous *Record, unseal Unseal) []map[string][]byte {
	if r.Purged > previous.Purged {
		return nil
	}
	former := slices.Clone(previous.Former)
	forget := func(secrets spec.Secrets) {
		former = slices.DeleteFunc(former, func(sealed map[string][]byte) bool { return maps.Equal(r.open(unseal, sealed), secrets) })
	}
	for _, sealed := range sealedOf(previous.Good, previous.Version) {
		forget(r.open(unseal, sealed))
		former = append(former, sealed)
	}
	for _, sealed := range sealedOf(r.Version) {
		forget(r.open(unseal, sealed))
	}
	return former[max(0, len(former)-order.FormerSecrets):]
}

// EarlierSecrets are the former ones, and those of the last two good versions, that a start is not given.
func (r *Record) EarlierSecrets(given map[string]string, unseal Unseal) (earlier []string) {
	for _, sealed := range slices.Concat(r.Former, sealedOf(r.Good, r.Prior, r.Version)) {
		secrets := r.open(unseal, sealed)
		for _, name := range slices.Sorted(maps.Keys(secrets)) {
			if secrets[name] != given[name] && !slices.Contains(earlier, secrets[name]) {
				earlier = append(earlier, secrets[name])
			}
		}
	}
	return earlier
}

func sealedOf(versions ...*order.Version) (sets []map[string][]byte) {
	for _, version := range versions {
		if version != nil && len(version.Spec.Sealed) > 0 {
			sets = append(sets, version.Spec.Sealed)
		}
	}
	return sets
}
