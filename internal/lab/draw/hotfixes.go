package draw

import (
	"fmt"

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
