package ledger

import (
	"maps"

	"lodestar/internal/content/digest"
)

// Fingerprints stand for secrets, by name.
type Fingerprints map[string]digest.Short

// AllOwn names, among a generation's Fingerprints, the sum of its OwnFingerprints. So what it runs is told apart without reading those.
const AllOwn = ""

// FingerprintsOn are those of all the secrets that one cluster was given.
func (g Generation) FingerprintsOn(cluster string) Fingerprints {
	prints := Fingerprints{}
	maps.Copy(prints, g.Fingerprints)
	maps.Copy(prints, g.OwnFingerprints[cluster])
	delete(prints, AllOwn)
	return prints
}
