package cli

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/invopop/jsonschema"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestar/internal/ground/server"
	"lodestar/internal/operator/schema"
)

// Saves writing the reference pages by hand. Off so that a stale page fails the test; use it after changing a
// command, a key or an operation. Its gain was not measured; see journal/manual.md.
var update = flag.Bool("update", false, "rewrite the manual's generated pages")

// generated ends the part of a page that is written by hand.
const generated = "<!-- generated -->\n"

func TestTheManualsReferenceIsCurrent(t *testing.T) {
	for name, want := range map[string]string{"commands.md": commandReference(), "fields.md": keyReference(), "api.md": apiReference(t)} {
		path := filepath.Join(repository, "docs", name)
		head, got, _ := strings.Cut(manual(t)[path], generated)
		if *update {
			if err := os.WriteFile(path, []byte(head+generated+want), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if got != want {
			t.Errorf("docs/%s is stale: run go test ./internal/operator/cli -run Manual -update", name)
		}
	}
}

func commandReference() string {
	root, page := wholeProgram(), ""
	for _, group := range root.Groups() {
		page += "\n## " + strings.TrimSuffix(group.Title, ":") + "\n\n"
		for _, top := range root.Commands() {
			if top.GroupID != group.ID {
				continue
			}
			for _, command := range append([]*cobra.Command{top}, commandsBelow(top)...) {
				if command.Runnable() {
					page += fmt.Sprintf("- `%s`: %s.\n", synopsis(command), command.Short)
				}
			}
		}
	}
	return page
}

// synopsis is a command's usage, and then the flags that it does not mention.
func synopsis(command *cobra.Command) string {
	usage := strings.TrimPrefix(command.Parent().CommandPath()+" "+command.Use, "lodestar ")
	usage = strings.NewReplacer("(--cluster a,b | -l key=value)", "TARGETS", "--cluster a,b | -l key=value", "TARGETS", "--cluster C", "TARGETS").Replace(usage)
	var further []string
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		name := "--" + flag.Name
		if flag.Shorthand != "" && flag.Name != "watch" {
			name = "-" + flag.Shorthand
		}
		common := slices.Contains([]string{"--addr", "--token", "--cacert"}, name)
		target := strings.Contains(usage, "TARGETS") && (name == "--cluster" || name == "-l")
		if !common && !target && !flag.Hidden && !slices.Contains(strings.Fields(strings.NewReplacer("[", "", "]", "", ")", "").Replace(usage)), name) {
			further = append(further, name)
		}
	})
	if len(further) > 0 {
		usage += " [" + strings.Join(further, " ") + "]"
	}
	return usage
}

func keyReference() string {
	return "\n## The app file\n\n" + describedKeys(schema.App()) +
		"\n## The fleet file\n\nThe keys under `ground` also serve each entry of `relays` and `clusters`.\n\n" + describedKeys(schema.Fleet()) +
		"\n## A node's configuration\n\n" + describedKeys(schema.Node())
}

// describedKeys lists each key with the first paragraph of its description, unless the ground has the same.
func describedKeys(file *jsonschema.Schema) (list string) {
	all := maps.Collect(schema.Keys(file))
	for path, key := range schema.Keys(file) {
		site, rest, _ := strings.Cut(path, ".")
		if summary, _, _ := strings.Cut(key.Description, "\n\n"); summary != "" && (site == "ground" || all["ground."+rest] == nil) {
			list += fmt.Sprintf("- `%s`: %s\n", path, summary)
		}
	}
	return list
}

func apiReference(t *testing.T) string {
	t.Helper()
	answer := httptest.NewRecorder()
	server.New(server.Config{}).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/openapi.json", nil))
	var document struct {
		Info  struct{ Description string }
		Paths map[string]map[string]struct{ Summary, OperationID string }
	}
	if err := json.Unmarshal(answer.Body.Bytes(), &document); err != nil {
		t.Fatal(err)
	}
	rules, _, _ := strings.Cut(document.Info.Description, "\n## ")
	page := "\n## Rules\n\n" + rules + "\n## Operations\n\n"
	for _, path := range slices.Sorted(maps.Keys(document.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(document.Paths[path])) {
			operation := document.Paths[path][method]
			page += fmt.Sprintf("- `%s %s`: %s.\n", strings.ToUpper(method), path, cmp.Or(operation.Summary, operation.OperationID))
		}
	}
	return page
}
