package api

import (
	"strings"
)

// waitOr is a wait as the ground sent it. Release 3.1 sends only words, from which this takes what a client decides by.
func waitOr(wait *Wait, words string) Wait {
	switch {
	case wait != nil:
		return *wait
	case strings.HasPrefix(words, haltedWave):
		return Wait{Kind: WaitCanaryFailed}
	case strings.HasSuffix(words, "has failed there"):
		return Wait{Kind: WaitNeedFailed}
	case strings.HasPrefix(words, "withdrawn by generation "):
		return Wait{Kind: WaitWithdrawn}
	}
	return Wait{}
}

// mayRefuseAccessTokens reports whether an answer to a NewSession may be that of release 3.1, which lacks the field.
func mayRefuseAccessTokens(err error) bool { return err != nil && KindOf(err) == Invalid }

// explainKeepKeys rewords the answer of release 3.1 to a fleet file.
func explainKeepKeys(err error) error {
	if err != nil && KindOf(err) == Invalid && strings.Contains(err.Error(), "body.keepKeys") {
		return Errorf(Invalid, "the ground runs release 3.1, which takes no fleet file; upgrade it, or run `lodestar init` and apply that directory")
	}
	return err
}
