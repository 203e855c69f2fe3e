package planner

import "strings"

// earlierKey names the same order in patch format 2, or is empty. Such a patch serves a
// site that reads format 3, so raising its level neither builds nor sends anything again.
func earlierKey(key string) string {
	if order, isThird := strings.CutSuffix(key, "v3"); isThird {
		return order + "v2"
	}
	return ""
}
