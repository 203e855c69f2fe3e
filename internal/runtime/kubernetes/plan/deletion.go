package plan

import (
	"errors"
	"fmt"

	"lodestar/internal/runtime/kube"
)

// destroy is the one way to delete an object of the app's along with what it owns. It is nil if it has planned that.
//
// It leaves what has only just been handed over, but for a Job or a Pod, which makeRoom judges. It waits for a hook
// that is at work. It first makes safe the claims and snapshots that would go too. Only a purge lets a StatefulSet's
// own policy delete those.
func (p *planner) destroy(live kube.Object, says string) error {
	if lists(p.inv.Adopted, live.Ref()) && !runsOnce(live.Ref()) {
		return errors.New("it is not deleted, since it has only just been handed over")
	}
	if err := p.awaitHook(live); err != nil {
		return err
	}
	spare := p.detachClaims
	if p.Purge {
		spare = p.pinKeptClaims
	}
	if err := sum(p.listClaims(live), p.keepOwnedClaims(live)); err != nil {
		return err
	}
	if err := spare(live); err != nil {
		return err
	}
	if runsOnce(live.Ref()) { // one that has changed since it was read may have begun its work
		p.do(says, kube.DeleteUnchanged(live))
	} else {
		p.do(says, kube.Delete(live))
	}
	return nil
}

// discard deletes an object to make room. It is never nil: the next plan sees the object gone.
func (p *planner) discard(live kube.Object, why string) error {
	if err := p.destroy(live, fmt.Sprintf("deleted %v, %s", live.Ref(), why)); err != nil {
		return err
	}
	return errLeaving
}

// isData reports whether only a purge may delete an object. A custom hook of a removal may stand for the last backup.
func isData(live kube.Object) bool {
	isLastBackup := isCustom(live.Ref()) && runsAround(live, "delete") && isOneOff(live) && !live.DeletedWhen("hook-succeeded")
	return kube.IsData(live) || isLastBackup
}
