package amend

import (
	"slices"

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
	obstacles, reachable := map[string]string{}, map[string]level.Level{}
	for _, row := range levels {
		obstacles[row.Site], reachable[row.Site] = row.Obstacle, min(level.Numbered(row.Programs), level.Top)
	}
	for _, name := range input.Sites {
		if obstacle, known := obstacles[name]; !known {
			return Draft{}, api.Errorf(api.NotFound, "there is no site named %q", name)
		} else if obstacle != "" {
			return Draft{}, api.Errorf(api.Conflict, "the level of %s cannot be raised: %s", name, obstacle)
		}
	}
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Raises = slices.Clone(charter.Members), true
	for i, member := range draft.Charter.Members {
		obstacle, known := obstacles[member.Name]
		switch {
		case !known, member.Level == level.Top, !input.All && !slices.Contains(input.Sites, member.Name):
		case obstacle != "":
			draft.warn("%s stays at level %v: %s", member.Name, member.Level, obstacle)
		default:
			draft.Charter.Members[i].Level = reachable[member.Name]
			draft.change("%s: level %v, from %v; it can no longer go back to an older version", member.Name, reachable[member.Name], member.Level)
		}
	}
	// An older ground replica would drop the levels from the charter.
	ground := draft.Charter.Ground().Level
	if slices.ContainsFunc(draft.Charter.Members, func(m message.Member) bool { return m.Level > ground }) {
		return Draft{}, api.Errorf(api.Conflict, "no site can be above the ground's level; raise %s first, or with it", spec.GroundName)
	}
	return draft, nil
}
