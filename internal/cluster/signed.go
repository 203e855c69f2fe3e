package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// checkSigned refuses a privileged version that lacks a signature which the fleet requires. The last good
// one needs none: it may be from before that rule. An upgrade is checked by each node that would try it.
func (c *Controller) checkSigned(app string, version, good *order.Version) error {
	switch {
	case c.config.CheckSigned == nil, version == nil, version.Spec.Class() != spec.Privileged:
	case good != nil && signing.SameBuild(version.Release, version.Spec, good.Release, good.Spec):
	default:
		if err := c.config.CheckSigned(app, version.Release, version.Spec); err != nil {
			return fmt.Errorf("a privileged app is refused, since %w", err)
		}
	}
	return nil
}

// checkSignedFor refuses Files for a privileged user, if they lack a signature which that would need. They may well be code.
func (c *Controller) checkSignedFor(user *order.Version, name string, files *order.Version) error {
	if c.config.CheckSigned == nil || user.Spec.Class() != spec.Privileged {
		return nil
	}
	if err := c.config.CheckSigned(name, files.Release, files.Spec); err != nil {
		return fmt.Errorf("a privileged app is not given %s, since %w", name, err)
	}
	return nil
}

// receiveEpoch does not take the ground's word that a version without its signature was the last good one.
func (c *Controller) receiveEpoch(answer message.Epoch, done func()) {
	answer = answer.Unseal()
	answer.Floors = slices.Clone(answer.Floors)
	for i, floor := range answer.Floors {
		if good := floor.Good; good != nil && c.checkSigned(floor.App, &order.Version{Release: good.Release, Spec: good.Spec}, nil) != nil {
			answer.Floors[i].Good = nil
		}
	}
	c.office.HearAnswer(answer, done)
}
