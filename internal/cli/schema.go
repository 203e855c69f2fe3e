package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"lodestar/internal/spec/schema"
)

func init() { register(newSchema) }

func newSchema(term *terminal) *cobra.Command {
	return &cobra.Command{
		Use: "schema", Short: "Print the JSON schema of an app's spec, for editors", GroupID: groupTools, Args: cobra.NoArgs,
		Example: "  lodestar schema > app.schema.json   # then begin app.yaml with: # yaml-language-server: $schema=app.schema.json",
		RunE: func(*cobra.Command, []string) error {
			encoder := json.NewEncoder(term.out)
			encoder.SetIndent("", "  ")
			return encoder.Encode(schema.App())
		},
	}
}
