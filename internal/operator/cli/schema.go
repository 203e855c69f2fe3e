package cli

import (
	"encoding/json"

	"github.com/invopop/jsonschema"
	"github.com/spf13/cobra"

	"lodestar/internal/operator/schema"
)

func init() { register(newSchema) }

func newSchema(term *terminal) *cobra.Command {
	files := map[string]func() *jsonschema.Schema{"app": schema.App, "fleet": schema.Fleet, "node": schema.Node}
	return &cobra.Command{
		Use: "schema [app|fleet|node]", Short: "Print a file's JSON schema, with each key's description", GroupID: groupTools,
		ValidArgs: []string{"app", "fleet", "node"}, Args: cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		Example: "  lodestar schema > app.schema.json   # then begin app.yaml with: # yaml-language-server: $schema=app.schema.json",
		RunE: func(_ *cobra.Command, args []string) error {
			file := "app"
			if len(args) > 0 {
				file = args[0]
			}
			encoder := json.NewEncoder(term.out)
			encoder.SetIndent("", "  ")
			return encoder.Encode(files[file]())
		},
	}
}
