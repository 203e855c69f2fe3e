package kubernetes

import (
	"fmt"
	"io"
	"strings"
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/runtime/kubernetes/plan"
)

const allReady = "every object is ready"

// logbook is an app's log. Plans repeat themselves, so it writes only what is news.
type logbook struct {
	out     io.Writer
	now     func() time.Time
	secrets mask.Mask
	noted   map[string]bool
	told    string
}

func (l *logbook) say(text string) {
	fmt.Fprintf(l.out, "%s %s\n", l.now().UTC().Format(time.RFC3339), plan.WithoutSecrets(text, l.secrets))
}

func (l *logbook) once(notes ...string) {
	for _, note := range notes {
		if !l.noted[note] {
			l.noted[note] = true
			l.say(note)
		}
	}
}

// tell logs how a check has left things.
func (l *logbook) tell(last plan.Plan) {
	lines := []string{allReady}
	if last.Verdict != nil {
		lines = append([]string{last.Verdict.Error()}, last.Troubles...)
	}
	if last.Untidy != nil {
		lines[0] += "; still to prune: " + last.Untidy.Error()
	}
	if text := strings.Join(lines, "\n"); text != l.told {
		l.told = text
		l.say(text)
	}
}
