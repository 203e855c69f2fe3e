package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// act is a command or a fault, and the time that passes after it: "deploy replicas=2 stateful +3m".
// history.perform gives each verb's meaning.
type act struct {
	verb  string
	words []string
	then  time.Duration
}

func (a act) has(word string) bool { return slices.Contains(a.words, word) }

// value is what follows "key=" in one of the words.
func (a act) value(key string) string {
	for _, word := range a.words {
		if value, ok := strings.CutPrefix(word, key+"="); ok {
			return value
		}
	}
	return ""
}

func (a act) String() string {
	return fmt.Sprintf("%s +%v", strings.Join(append([]string{a.verb}, a.words...), " "), a.then)
}

// story is what is done to a cluster in one history.
type story []act

func (s story) String() string {
	var acts []string
	for _, a := range s {
		acts = append(acts, a.String())
	}
	return strings.Join(acts, "; ")
}

func parseStory(text string) (s story, err error) {
	for part := range strings.SplitSeq(text, ";") {
		command, pause, _ := strings.Cut(part, "+")
		words := strings.Fields(command)
		then, err := time.ParseDuration(strings.TrimSpace(pause))
		if err != nil || len(words) == 0 {
			return nil, fmt.Errorf("%q is not VERB WORD... +DURATION", part)
		}
		s = append(s, act{words[0], words[1:], then})
	}
	return s, nil
}

// storyThemes are the verbs that a story draws from. A fault that takes five given acts is all but
// never drawn from thirty verbs, so most themes have few.
var storyThemes = []string{
	"deploy deploy deploy deploy deploy scale last-good restart off off on cut mend agent leader crash drain enlist retire hold release revert remove purge blackout empty-controllers",
	"deploy deploy deploy scale last-good revert crash leader agent",
	"deploy deploy scale restart hold release revert last-good crash off on",
	"deploy deploy scale off off on cut mend drain enlist retire",
	"deploy deploy remove purge off on retire enlist blackout",
	"deploy job job cron cron last-good off on drain hold release leader remove",
	"deploy off off on retire enlist lose-disks",
	"deploy scale remove off on retire enlist wipe wipe decide leader",
	"unheard empty-controllers empty-controllers drain drain hold restart lose-disks old-disk old-disk",
	"deploy scale last-good remove purge off on hold release restart unheard heard empty-controllers lose-disks image old-disk",
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func drawStory(seed uint64) story {
	r := rand.New(rand.NewPCG(seed, 0x5707))
	verbs := strings.Fields(oneOf(r, storyThemes...))
	pauses := oneOf(r,
		[]time.Duration{0, 2 * time.Second, 12 * time.Second, 3 * time.Minute, 30 * time.Minute},
		[]time.Duration{0, 2 * time.Second, 12 * time.Second, 25 * time.Second},
		[]time.Duration{0, 3 * time.Minute, 30 * time.Minute, 30 * time.Minute},
	)
	statefulness := oneOf(r, 0, 0, 0.5, 1, 1)
	words := func(choices ...string) []string { return strings.Fields(strings.Join(choices, " ")) }
	stateful := func() string {
		if r.Float64() < statefulness {
			return "stateful"
		}
		return ""
	}
	labels := func() string {
		return oneOf(r, "", "", "", "", "", "on=odd", "on=odd", "on=even", "on=even", "on=none")
	}
	replicas := func() string { return "replicas=" + oneOf(r, "1", "1", "2", "2", "3", "3", "all") }

	s := story{{"deploy", words(replicas(), stateful(), oneOf(r, "", "", "on=odd")), oneOf(r, 3*time.Minute, 3*time.Minute, oneOf(r, pauses...))}}
	for range 3 + r.IntN(oneOf(r, 12, 12, 30)) {
		a := act{verb: oneOf(r, verbs...), then: oneOf(r, pauses...)}
		switch a.verb {
		case "deploy":
			a.words = words(replicas(), stateful(), labels(),
				oneOf(r, "", "", "", "", "app=sick", "app=crash"),
				oneOf(r, "", "", "", "hook=ok", "hook=ok", "hook=fail", "hook=slow"),
				oneOf(r, "", "", "", "onFailure=hold"),
				oneOf(r, "", "", "", "", "maxUnavailable=2"))
		case "scale":
			a.words = words(replicas(), labels())
		case "job", "cron":
			a.words = words(stateful(), labels(), oneOf(r, "", "", "hook=fail", "hook=slow"))
		case "off", "cut", "agent", "crash", "drain", "wipe":
			a.words = words(oneOf(r, "host", fmt.Sprint(r.IntN(historyMachines))))
		case "on", "mend", "retire":
			a.words = words(oneOf(r, "away", "away", fmt.Sprint(r.IntN(historyMachines))))
		case "enlist":
			a.words = words(fmt.Sprint(r.IntN(historyMachines)))
		}
		s = append(s, a)
	}
	return s
}
