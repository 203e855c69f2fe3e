package contact

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ION's other commands, and the other things that its tools add, change and
// delete. They are passed over; any other word is taken for a typing mistake.
var (
	ionCommands = strings.Fields("1 s x m l i e w v h ? q n t r g b u ^ !")
	ionObjects  = strings.Fields("scheme endpoint protocol induct outduct plan planduct span seat exit group " +
		"rule key pubkey entity event_set policyrule bspbibrule bspbcbrule ltprecvauthrule ltpxmitauthrule")
)

// meteredMark starts a line that ION takes for a comment.
const meteredMark = "#metered"

// unexpected stands for the rate of a contact with a confidence of 0. Later lines
// may still change it, and the plan leaves it out.
const unexpected = -1

type ionReader struct {
	reference *origin
	// times has the absolute ones of the last few lines, since a range and the way back repeat them.
	times    map[string]time.Time
	line     int
	links    []Link // in order of first mention
	contacts map[Link][]located
	ranges   map[Link][]Contact // only the times and the delay are set
	metered  []Link
	// words and args are used again for each line.
	words []string
	args  ionArguments
	// foreign is set within an ionstart section that is not ionadmin's.
	foreign bool
}

func readION(text []byte, epoch *origin) ([]located, []Link, *ParseError) {
	r := ionReader{reference: epoch, times: map[string]time.Time{}, contacts: map[Link][]located{}, ranges: map[Link][]Contact{}}
	for line := range strings.Lines(string(text)) {
		r.line++
		if err := r.command(line); err != nil {
			return nil, nil, &ParseError{Line: r.line, Cause: err}
		}
	}
	for _, ranges := range r.ranges {
		slices.SortStableFunc(ranges, func(a, b Contact) int { return a.Start.Compare(b.Start) })
	}
	all := make([]located, 0, r.line/2)
	for _, link := range r.links {
		for _, c := range r.contacts[link] {
			if c.Rate == unexpected {
				continue
			}
			delay, ok := r.delay(c.Contact)
			if !ok {
				cause := fmt.Errorf("no range gives this contact's delay: add `a range START END %d %d SECONDS`", c.From, c.To)
				return nil, nil, &ParseError{Line: c.line, Cause: cause}
			}
			c.Delay = delay
			all = append(all, c)
		}
	}
	// A file for several hosts gives each of them the same contacts.
	return withoutRepeats(all), r.metered, nil
}

// delay finds the range in force as a contact starts, or else the first during
// it. A range from a lower number to a higher also serves the way back.
func (r *ionReader) delay(c Contact) (time.Duration, bool) {
	ranges := r.ranges[c.Link()]
	for range 2 {
		i, found := slices.BinarySearchFunc(ranges, c.Start, func(r Contact, t time.Time) int { return r.Start.Compare(t) })
		for earlier := i - 1; !found && earlier >= 0; earlier-- {
			if ranges[earlier].End.After(c.Start) {
				return ranges[earlier].Delay, true
			}
		}
		if i < len(ranges) && ranges[i].Start.Before(c.End) {
			return ranges[i].Delay, true
		}
		if c.From < c.To {
			break
		}
		ranges = r.ranges[Link{c.To, c.From}]
	}
	return 0, false
}

func (r *ionReader) command(line string) error {
	marked := false
	line = strings.ToLower(line)
	if strings.Contains(line, "#") {
		line, marked = strings.CutPrefix(strings.Join(strings.Fields(line), " "), meteredMark+" ")
		if mark := strings.Fields(line); len(mark) >= 3 && mark[0] == "##" && (mark[1] == "begin" || mark[1] == "end") {
			r.foreign = mark[1] == "begin" && mark[2] != "ionadmin" && strings.HasSuffix(mark[2], "admin")
		}
		line, _, _ = strings.Cut(line, "#")
	}
	words := slices.AppendSeq(r.words[:0], strings.FieldsSeq(line))
	r.words, r.args = words, ionArguments{words: words, reference: r.reference, times: r.times}
	args := &r.args
	if marked {
		args.expect(meteredMark, "FROM TO")
		r.metered = append(r.metered, args.link())
		return args.err
	}
	if len(words) == 0 || slices.Contains(ionCommands, words[0]) {
		return nil
	}
	if words[0] == "@" {
		args.words = words[1:]
		args.expect("@", "TIME")
		r.reference = &origin{at: args.time()}
		return args.err
	}

	n := min(2, len(words))
	args.words = words[n:]
	if n == 2 && words[0] == "a" && words[1] == "contact" {
		r.addContact(args)
		return args.err
	} else if n == 2 && words[0] == "a" && words[1] == "range" {
		r.addRange(args)
		return args.err
	}
	switch verb := strings.Join(words[:n], " "); verb {
	case "c contact":
		r.changeContact(args)
	case "d contact":
		link, matches := args.selection(verb)
		if contacts, ok := r.contacts[link]; ok {
			r.contacts[link] = slices.DeleteFunc(contacts, func(c located) bool { return matches(c.Contact) })
		}
	case "d range":
		link, matches := args.selection(verb)
		r.ranges[link] = slices.DeleteFunc(r.ranges[link], matches)
	default:
		if !r.foreign && (n < 2 || !slices.Contains(ionObjects, words[1])) {
			return fmt.Errorf("unknown command %.40q: expected `a contact` or `a range`", verb)
		}
	}
	return args.err
}

func (r *ionReader) addContact(args *ionArguments) {
	// A start of -1 registers a node, and an end of 0 marks a hypothetical contact.
	if len(args.words) > 1 && (args.words[0] == "-1" || args.words[1] == "0") {
		return
	}
	args.expect("a contact", "START END FROM TO BYTES_PER_SECOND [CONFIDENCE]")
	c, rate := args.window(), args.rate()
	if args.err != nil || c.From == c.To {
		return
	}
	c.Rate = rate
	if _, known := r.contacts[c.Link()]; !known {
		r.links = append(r.links, c.Link())
	}
	r.contacts[c.Link()] = append(r.contacts[c.Link()], located{c, r.line})
}

func (r *ionReader) addRange(args *ionArguments) {
	args.expect("a range", "START END FROM TO SECONDS")
	c := args.window()
	c.Delay = delayOf(args.number("delay in seconds"))
	r.ranges[c.Link()] = append(r.ranges[c.Link()], c)
}

func (r *ionReader) changeContact(args *ionArguments) {
	args.expect("c contact", "START FROM TO BYTES_PER_SECOND [CONFIDENCE]")
	start, link, rate := args.time(), args.link(), args.rate()
	i := slices.IndexFunc(r.contacts[link], func(c located) bool { return c.Start.Equal(start) })
	if i < 0 {
		args.fail(errors.New("no earlier line adds a contact with this start and these nodes"))
		return
	}
	r.contacts[link][i].Rate = rate
}

// ionArguments reads a command's words in order, and keeps the first error.
type ionArguments struct {
	words     []string
	reference *origin
	times     map[string]time.Time
	err       error
}

func (a *ionArguments) fail(err error) {
	if a.err == nil {
		a.err = err
	}
}

func (a *ionArguments) expect(verb, usage string) {
	most := strings.Count(usage, " ") + 1
	if len(a.words) > most || len(a.words) < most-strings.Count(usage, "[") {
		a.fail(fmt.Errorf("expected `%s %s`, but found %d values", verb, usage, len(a.words)))
	}
}

func (a *ionArguments) word() string {
	if len(a.words) == 0 {
		return ""
	}
	word := a.words[0]
	a.words = a.words[1:]
	return word
}

func (a *ionArguments) number(what string) float64 {
	word := a.word()
	if n, err := strconv.Atoi(word); err == nil && n >= 0 {
		return float64(n)
	}
	n, err := strconv.ParseFloat(word, 64)
	if err != nil || n < 0 || math.IsNaN(n) || math.IsInf(n, 0) {
		a.fail(fmt.Errorf("%.40q is not a %s: write a plain number, with no unit or separators", word, what))
		return 0
	}
	return n
}

// rate reads a rate and the confidence that may follow it. Every contact with
// any confidence is planned on alike, since any of them may fail.
func (a *ionArguments) rate() int64 {
	// 32.000 is thirty-two thousand to much of the world.
	if len(a.words) > 0 && strings.Contains(a.words[0], ".") {
		a.fail(fmt.Errorf("%.40q is not a rate: write whole bytes a second, with no separators", a.words[0]))
	}
	rate := a.number("rate in bytes a second")
	if len(a.words) > 0 {
		// In "32 000", the zeros are a part of the rate.
		word := a.words[0]
		switch confidence := a.number("confidence"); {
		case confidence > 1 || len(word) == 3 && !strings.Contains(word, "."):
			a.fail(fmt.Errorf("the confidence after the rate must be from 0 to 1, not %.40q", word))
		case confidence == 0:
			return unexpected
		}
	}
	return int64(min(rate, 2*MaxRate))
}

func (a *ionArguments) link() Link {
	node := func() Node {
		word := a.word()
		n, err := strconv.ParseUint(word, 10, 32)
		if err != nil || n == 0 {
			a.fail(fmt.Errorf("%.40q is not a node number, from 1 to %d", word, uint32(math.MaxUint32)))
		}
		return Node(n)
	}
	return Link{node(), node()}
}

func (a *ionArguments) time() time.Time {
	if len(a.words) > 0 && (a.words[0] == "0" || strings.HasPrefix(a.words[0], "+")) {
		return a.reference.plus(a.number("time in seconds"))
	}
	word := a.word()
	if t, known := a.times[word]; known {
		return t
	}
	if len(a.times) >= 4 {
		clear(a.times)
	}
	for _, layout := range []string{"2006/1/2-15:04:05", time.RFC3339} {
		if t, err := time.Parse(layout, strings.ToUpper(word)); err == nil {
			a.times[word] = secondsAfter(t, 0)
			return a.times[word]
		}
	}
	a.fail(fmt.Errorf("%.40q is not a time: write +SECONDS, or yyyy/mm/dd-hh:mm:ss in UTC", word))
	return time.Time{}
}

func (a *ionArguments) window() Contact {
	relative := len(a.words) > 0 && strings.HasPrefix(a.words[0], "+")
	start, end, link := a.time(), a.time(), a.link()
	if relative && start.Sub(a.reference.at).Seconds() >= unixFrom {
		a.fail(errors.New("the start is over 30 years after the epoch; write a Unix time as yyyy/mm/dd-hh:mm:ss"))
	}
	if !start.Before(end) {
		a.fail(errors.New("the start must be before the end"))
	}
	return Contact{From: link.From, To: link.To, Start: start, End: end}
}

// selection reads what a deletion applies to.
func (a *ionArguments) selection(verb string) (Link, func(Contact) bool) {
	a.expect(verb, "START|* FROM TO")
	if len(a.words) > 0 && a.words[0] == "*" {
		a.word()
		return a.link(), func(Contact) bool { return true }
	}
	start := a.time()
	return a.link(), func(c Contact) bool { return c.Start.Equal(start) }
}
