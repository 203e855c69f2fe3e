package draw

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"lodestar/internal/lab/scenario"
)

// drawFix is the fields that give an op a hotfix, or build a deploy on an older version, if it has either.
func (d *drawer) drawFix(kind scenario.OpKind, versions int) string {
	switch draw := d.fixing.Float64(); {
	case kind == scenario.Remove:
	case draw < 0.2:
		return `,"hotfix":true`
	case draw < 0.3 && kind == scenario.Deploy:
		return fmt.Sprintf(`,"builtOn":%d`, d.fixing.IntN(versions+1))
	}
	return ""
}

// drawHotfixChoices has some apps choose hotfixes in their files.
func drawHotfixChoices(c *Case) (err error) {
	d, header := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 590))}, string(c.Files[scenario.HeaderFile])
	for _, app := range c.Scenario.Apps {
		if name := "{name: " + app.Name + ", "; len(c.Commands) == 0 && d.chance(0.5) {
			header = strings.Replace(header, name, name+"hotfix: running, ", 1)
		}
	}
	if header != string(c.Files[scenario.HeaderFile]) {
		c.Files[scenario.HeaderFile] = []byte(header)
		c.Scenario, err = c.Files.Parse(c.Scenario.Name)
	}
	return err
}
