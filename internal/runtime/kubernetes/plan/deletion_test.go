package plan

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Whatever else deletes must say here why destroy's checks do not concern it.
var deleters = map[string]string{
	"destroy":       "it has the checks",
	"replace":       "it orphans a StatefulSet's pods and claims",
	"orphanClaims":  "it deletes a set's pods, and orphans its claims",
	"tendGivenBack": "it deletes a set's pods, which their controller makes again",
	"free":          "likewise",
	"roll":          "likewise",
	"giveBack":      "it deletes Lodestar's own copy",
	"takeDown":      "it deletes the empty inventory",
}

func TestEveryDeletionGoesThroughOneCheck(t *testing.T) {
	name, deletes := regexp.MustCompile(`^(?:\(.*?\) )?(\w+)`), regexp.MustCompile(`kube\.Delete(Unchanged|Alone)?\(`)
	files, _ := filepath.Glob("*.go") // the pattern is sound
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, function := range strings.Split(string(text), "\nfunc ")[1:] {
			if called := name.FindStringSubmatch(function)[1]; deletes.MatchString(function) && deleters[called] == "" {
				t.Errorf("%s: %s deletes an object, and does not call destroy for that", file, called)
			}
		}
	}
}
