package amend

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Raise drafts the raising of some sites' levels. levels says which are ready.
func Raise(fleet spec.Fleet, charter message.Charter, input api.Raise, levels []api.SiteLevel) (Draft, error) {
	if input.All == (len(input.Sites) > 0) {
		return Draft{}, api.Errorf(api.Invalid, "name the sites to raise, or ask for all that are ready")
	}
	obstacles := map[string]string{}
	for _, row := range levels {
		obstacles[row.Site] = row.Obstacle
	}
	for _, name := range input.Sites {
		if obstacle, known := obstacles[name]; !known {
			return Draft{}, api.Errorf(api.NotFound, "there is no site named %q", name)
		} else if obstacle != "" {
			return Draft{}, api.Errorf(api.Conflict, "the level of %s cannot be raised: %s", name, obstacle)
		}
	}
	draft := newDraft(fleet, charter)
	draft.Charter.Members = slices.Clone(charter.Members)
	for i, member := range draft.Charter.Members {
		obstacle, known := obstacles[member.Name]
		switch {
		case !known, member.Level == level.Top, !input.All && !slices.Contains(input.Sites, member.Name):
		case obstacle != "":
			draft.warn("%s stays at level %v: %s", member.Name, member.Level, obstacle)
		default:
			draft.Charter.Members[i].Level = level.Top
			draft.change("%s: level %v, from %v; it can no longer go back to an older version", member.Name, level.Top, member.Level)
		}
	}
	// An older ground replica would drop the levels from the charter.
	if len(draft.Changes) > 0 && draft.Charter.Ground().Level < level.Top {
		return Draft{}, api.Errorf(api.Conflict, "no site can be above the ground's level; raise %s first, or with it", spec.GroundName)
	}
	return draft, nil
}

// ConfirmLevels takes an admin's word for the levels of some doubted clusters, or says that they wait for it.
func (d *Draft) ConfirmLevels(doubted []string, keep bool) {
	switch names := strings.Join(doubted, ", "); {
	case names == "":
	case keep:
		d.KeepsLevels = true
		d.change("keep the level of %s, and send there in the clear", names)
	default:
		d.warn("nothing is sent to %s for now, since the raising of a level may be lost; if none was raised, add --keep-levels", names)
	}
}
