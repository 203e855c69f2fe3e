package draw

import (
	"fmt"
	"math/rand/v2"
	"regexp"

	"lodestar/internal/lab/scenario"
)

var firstAppSize = regexp.MustCompile(`(\{name: a0, (?:hotfix: running, )?size: )\d+`)

// drawLargeApp sometimes makes the first app so large that its install may go through LZMA, which has prices of its own.
func drawLargeApp(c *Case) (err error) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 0x6c61726765))}
	if len(c.Commands) > 0 || !d.chance(0.04) {
		return nil
	}
	c.Files[scenario.HeaderFile] = firstAppSize.ReplaceAll(c.Files[scenario.HeaderFile], fmt.Appendf(nil, "${1}%.0f", d.scale(49e6, 60e6)))
	c.Scenario, err = c.Files.Parse(c.Scenario.Name)
	return err
}
