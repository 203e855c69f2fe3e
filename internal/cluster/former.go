package cluster

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// open gives the values of a set of secrets. One whose key has gone cannot be masked, and is empty.
func (c *Controller) open(a *tracked, sealed map[string][]byte) spec.Secrets {
	secrets, _ := spec.App{Sealed: sealed}.Unseal(a.Name, c.config.Unseal)
	return secrets
}

// formerSecrets is the Former of a record whose generation has just begun. Sets are told apart by their values, since each deploy seals them afresh.
func (c *Controller) formerSecrets(a *tracked, next *app.Record) []map[string][]byte {
	if next.Purged > a.Record.Purged {
		return nil
	}
	former := slices.Clone(a.Record.Former)
	forget := func(secrets spec.Secrets) {
		former = slices.DeleteFunc(former, func(sealed map[string][]byte) bool { return maps.Equal(c.open(a, sealed), secrets) })
	}
	for _, sealed := range sealedOf(a.Record.Good, a.Record.Version) {
		forget(c.open(a, sealed))
		former = append(former, sealed)
	}
	for _, sealed := range sealedOf(next.Version) {
		forget(c.open(a, sealed))
	}
	return former[max(0, len(former)-order.FormerSecrets):]
}

// earlierSecrets are the former ones, and those of the last two good versions, that a start is not given.
func (c *Controller) earlierSecrets(a *tracked, given map[string]string) (earlier []string) {
	for _, sealed := range slices.Concat(a.Record.Former, sealedOf(a.Record.Good, a.Record.Prior, a.Record.Version)) {
		secrets := c.open(a, sealed)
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
