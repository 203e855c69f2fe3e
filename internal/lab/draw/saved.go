package draw

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/exit"
)

// ScriptFile holds what a case plays beyond its scenario's own files.
const ScriptFile = "script.json"

// Save writes the case as it was drawn. A seed means another case whenever the
// draw changes; a saved case stays the same.
func (c *Case) Save(dir string) error {
	script, err := json.Marshal(c.Script)
	if err != nil {
		return err
	}
	files := maps.Clone(c.Files)
	files[ScriptFile] = append(script, '\n')
	return files.Write(dir)
}

// Load reads what Save wrote. Its error is fs.ErrNotExist if dir has no script.
func Load(dir string) (*Case, error) {
	path := filepath.Join(dir, ScriptFile)
	script, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Case{}
	if err := json.Unmarshal(script, &c.Script); err != nil {
		return nil, exit.BadInput.Wrap(fmt.Errorf("%s: %w", path, err))
	}
	c.Scenario, err = scenario.Load(dir)
	return c, err
}
