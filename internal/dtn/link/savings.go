package link

import "time"

// At callRate alone, a small budget affords a call or two an hour, and an outage of seconds would last as long.
// So each of a site's replicas has savings, from which it calls at pauses that double. They are stored with
// its debt, and refill at callRate, or at once when that debt is paid.
const (
	// savingsShare of a budget may be saved, but from savingsFloor to savingsLimit bytes.
	savingsShare, savingsFloor, savingsLimit = 0.0025, 7 << 10, 48 << 10
	// firstPause is the least time between calls that savings pay for.
	firstPause = 20 * time.Second
)

func (a *account) mostSavings() int64 {
	return min(max(int64(savingsShare*float64(a.terms.Budget.Bytes)), savingsFloor), savingsLimit)
}

// withdraw takes from the savings what is spent beyond firstCalls.
func (a *account) withdraw(bytes int64) {
	if a.isSite() && a.limit() > 0 && a.balance < -firstCalls {
		now := a.TrustedNow()
		wait := later(a.refilled, now).Sub(now) + a.timeToAfford(bytes)
		a.refilled = now.Add(min(wait, a.timeToAfford(a.mostSavings())))
	}
}

// hasSaved reports whether the savings, and what is left of the budget, cover some bytes.
func (a *account) hasSaved(bytes int64) bool {
	if a.limit() == 0 {
		return true
	}
	now := a.TrustedNow()
	return !a.spent() && a.affords(bytes) && later(a.refilled, now).Sub(now) <= a.timeToAfford(a.mostSavings()-bytes)
}

// gapInDebt is the time between unanswered calls once firstCalls are spent.
func (w *path) gapInDebt() time.Duration {
	began, acquainted := w.firstCall, false
	for _, b := range w.trunk.bearers {
		if b != w.peer && !w.routed(b) {
			continue
		}
		if !b.account.hasSaved(max(w.callCost, usualCall)) {
			return w.longestGap()
		}
		// The router may turn to a bearer that failed long ago, so the latest silence counts for all.
		began, acquainted = max(began, b.path.firstCall), acquainted || b.account.At > 0
	}
	if !acquainted {
		return w.longestGap() // an empty disk has no savings, or each loss of one would spend them again
	}
	return min(max(w.lastCall-began, firstPause), w.longestGap())
}
