package cluster

import (
	"encoding/binary"

	"lodestar/internal/cluster/order"
	"lodestar/internal/digest"
)

// witnesses is how many machines should know how far an app has come.
const witnesses = 3

// callWitnesses tells machines that never ran an app what its few replicas
// know. If the controllers then lose their disks, and a replica gets an old
// one, somebody can still say that its generation has been passed.
func (c *Controller) callWitnesses(a *app, slots []*slot, knows func(*slot) bool, settled *order.Settled) {
	knowing := 0
	for _, s := range slots {
		knowing += rank(knows(s))
	}
	name := digest.Of([]byte(a.name))
	first := int(binary.BigEndian.Uint16(name[:]))
	for i := 0; i < len(c.machines) && knowing > 0 && knowing < witnesses; i++ {
		index := (first + i) % len(c.machines)
		if !c.machines[index].present {
			continue
		}
		// To a machine that has anything of the app, a Stop would mean more.
		if s := c.slot(a, index); !knows(s) && s.Version == 0 && s.Fetch == 0 && s.DataSince == 0 && !s.Busy && !s.Hook.State.Open() {
			c.order(a, s, order.Order{Stop: true, Settled: settled})
			knowing++
		}
	}
}
