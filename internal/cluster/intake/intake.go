// Package intake turns the pieces that reach a controller into releases.
//
// Every controller runs one, leader or not, since all three hear the radio.
package intake

import (
	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/loop"
)

// Intake applies each patch of the cluster's shipment once its pieces and its
// bases are here. The depot's watchers hear of the result.
type Intake struct{}

// New starts an intake, which calls changed when Needed may have changed.
func New(l loop.Loop, node *custody.Node, store depot.Cluster, changed func()) *Intake {
	return &Intake{}
}

// Needed lists the held releases that the controller must retain for an app's
// patches: bases of waiting ones, and the targets of the current shipment.
func (in *Intake) Needed() []digest.Sum { panic("pending") }

// Progress is how many bytes of an app's patches have arrived, of how many.
func (in *Intake) Progress(app string) (arrived, total int64) { panic("pending") }
