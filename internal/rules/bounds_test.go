package rules

import (
	"go/ast"
	"go/types"
	"path"
	"regexp"
	"slices"
	"testing"
)

// cuts has each function that cuts a list of the ledger or of a site's keepers to a length, and why nothing that is
// still owed is lost by that. A new one must drop only what is finished, or refuse, or keep an entry that says "and more".
var cuts = map[string]string{
	"lastOf": "is the means",

	"newestCrates": "one mark stands for the rest: TestAnEpochBoundsTheNewestCrateOfEveryBox",
	"Merge":        "one of the crew's actions counts the rest: TestTheCrewsLogIsBoundedAndCountsWhatItDrops",
	"auditCrew":    "a site sends no more than that",
	"takeFile":     "the manual says how many are kept: TestOnlyTheLastFilesAreKeptAndOnlyForAWeek",
	"hasDeployed":  "the rest are on disk: TestOldCodeMeetsNoNewerNeedHoweverManyReleasesCameBetween",

	"epochRequest": "a site asks again until it has an answer",
	"log":          "a site sends a log again until it has a receipt",
	"noteUpgrade":  "only a forecast reads them",
	"noteLargest":  "only a forecast reads them",
	"advanced":     "a watcher that has fallen behind reads everything again",

	"find":        "searches the latest, and stores nothing",
	"refresh":     "searches the latest, and stores nothing",
	"FailureOf":   "searches the latest, and stores nothing",
	"noteFailure": "a cluster's own failures stay in its steps, so only others' old ones are forgotten",
	"repeatsOf":   "a need for one of the earlier rollbacks to the same deploy waits, and runs nothing wrong",
}

func TestNoListOfStoredStateIsCutWithoutAReason(t *testing.T) {
	cut := regexp.MustCompile(`^lastOf\(|\[max\(0, len\(.*:\]$|\[:min\(len\(.*\]$`)
	eachFile(t, func(name string, file *ast.File) {
		for _, declaration := range file.Decls {
			if _, listed := cuts[nameOf(declaration)]; listed || !slices.Contains([]string{"ground/ledger", "cluster/known"}, path.Dir(name)) {
				continue
			}
			for node := range ast.Preorder(declaration) {
				if expression, ok := node.(ast.Expr); ok && cut.MatchString(types.ExprString(expression)) {
					t.Errorf("%s has %s, in %s, which is not among the cuts", name, types.ExprString(expression), nameOf(declaration))
				}
			}
		}
	})
}
