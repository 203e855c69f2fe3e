package status

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// Storage is for an admin. The fields of trial that are set take the place of the fleet's.
func (v View) Storage(trial api.Retention) (api.Storage, error) {
	storage := api.Storage{Retention: trial.Or(v.Ledger.Retention()), Apps: []api.AppStorage{}}
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return api.Storage{}, refusal
	}
	if err := storage.Retention.Check(); err != nil {
		return api.Storage{}, api.Errorf(api.Invalid, "%v", err)
	}
	for _, app := range v.Ledger.Apps() {
		row := api.AppStorage{App: app.Name}
		var staying, going []digest.Sum
		for _, kept := range v.Ledger.Kept(app, storage.Retention, v.now.Unix()) {
			row.Releases = append(row.Releases, api.KeptRelease{Release: releaseName(kept.Release), For: kept.For, Until: optional(api.Unix(kept.Until), kept.Until != 0)})
			if kept.Until == 0 {
				staying = append(staying, kept.Release)
			} else {
				going = append(going, kept.Release)
			}
		}
		if len(row.Releases) > 0 {
			row.Bytes, row.Freed = v.Weigh(app.Name, staying, going)
			storage.Apps = append(storage.Apps, row)
		}
	}
	for box := range v.Ledger.Boxes("") {
		storage.OutboxFiles, storage.OutboxBytes = storage.OutboxFiles+box.Files, storage.OutboxBytes+box.Bytes
	}
	slices.SortStableFunc(storage.Apps, func(a, b api.AppStorage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return storage, nil
}
