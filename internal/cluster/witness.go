package cluster

import (
	"encoding/binary"

	"lodestar/internal/cluster/order"
	"lodestar/internal/digest"
)

// witnesses is how many machines should know how far an app has come.
const witnesses = 3

// callWitnesses tells machines that do not run an app what its few replicas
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
		s := c.slot(a, index)
		idle := s.Version == 0 && s.Fetch == 0 && !s.Busy && !s.Hook.State.Open()
		// A machine that once ran the app would take a Stop with an outcome for its removal.
		if idle && !knows(s) && (settled == nil || s.DataSince == 0) {
			c.order(a, s, order.Order{Stop: true, Settled: settled})
			knowing++
		}
	}
}
