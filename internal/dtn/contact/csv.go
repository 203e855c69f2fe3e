package contact

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// The columns of a CSV plan. All but the last are needed.
const (
	fromColumn = iota
	toColumn
	startColumn
	endColumn
	rateColumn
	delayColumn
	meteredColumn
)

var columnNames = []string{"from", "to", "start", "end", "rate", "delay", "metered"}

// mostTitleLines may stand above the header.
const mostTitleLines = 20

// table is the layout of a CSV plan.
type table struct {
	comma rune
	// line is the header's, and body what follows it.
	line int
	body []byte
	// places has each column's, or -1.
	places []int
}

// findTable looks for a line that names at least half of the columns. No line of ION's does.
func findTable(text []byte) (t table, found bool, err error) {
	for t.body = text; t.line < mostTitleLines && len(t.body) > 0; {
		var line []byte
		line, t.body, _ = bytes.Cut(t.body, []byte("\n"))
		t.line++
		if len(line) > 4096 {
			continue
		}
		for _, t.comma = range ",;\t" {
			cells, _ := t.reader(line).Read() // a title need not be CSV
			for i, cell := range cells {
				cells[i] = strings.ToLower(strings.TrimSpace(cell))
			}
			var missing []string
			t.places = nil
			for column, name := range columnNames {
				place := slices.Index(cells, name)
				t.places = append(t.places, place)
				if place < 0 && column != meteredColumn {
					missing = append(missing, name)
				} else if slices.Contains(cells[place+1:], name) {
					err = fmt.Errorf("two columns are named %q", name)
				}
			}
			if commented := bytes.HasPrefix(line, []byte("#")); len(missing) > meteredColumn/2 || commented {
				err = nil
				continue
			}
			if len(missing) > 0 {
				err = fmt.Errorf("no column is named %q; the header needs %s", missing[0], strings.Join(columnNames[:meteredColumn], ","))
			}
			return t, true, err
		}
	}
	return t, false, nil
}

func (t table) reader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace, r.ReuseRecord = t.comma, -1, t.comma != '\t', true
	return r
}

var errorCell = regexp.MustCompile(`^(#N/A|#\pL[\pL/0]*[!?])[,;\t]`)

func (t table) read(epoch *origin, sites map[string]Node) (contacts []located, metered []Link, _ *ParseError) {
	// The reader would take such a row for a comment, and its contact would be missing without a word.
	line := t.line
	for text := range bytes.Lines(t.body) {
		line++
		if text[0] == '#' && errorCell.Match(text) {
			return nil, nil, &ParseError{Line: line, Cause: fmt.Errorf("the first cell is a spreadsheet's error, %s", errorCell.FindSubmatch(text)[1])}
		}
	}
	reader, marked := t.reader(t.body), map[Link]bool{}
	reader.Comment = '#'
	contacts = make([]located, 0, bytes.Count(t.body, []byte("\n"))/2)
	for {
		cells, err := reader.Read()
		if mistake, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, nil, &ParseError{Line: t.line + mistake.StartLine, Cause: mistake.Err}
		} else if errors.Is(err, io.EOF) {
			return withoutRepeats(contacts), slices.Collect(maps.Keys(marked)), nil
		}
		line, _ := reader.FieldPos(0)
		r := row{table: t, cells: cells, epoch: epoch, sites: sites}
		// Files that were joined repeat their header.
		if blank := !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }); blank || strings.EqualFold(r.cell(startColumn), "start") {
			continue
		}
		c := Contact{From: r.site(fromColumn), To: r.site(toColumn), Start: r.time(startColumn), End: r.time(endColumn), Rate: r.rate(), Delay: r.delay()}
		if slices.ContainsFunc(cells, r.hidesContact) {
			r.err = errors.New(`a quoted cell runs on over another contact's line; remove the stray "`)
		}
		if r.metered() {
			marked[c.Link()] = true
		}
		if r.err != nil {
			return nil, nil, &ParseError{Line: t.line + line, Cause: r.err}
		}
		contacts = append(contacts, located{c, t.line + line})
	}
}

// row reads the cells of one line, and keeps the first error.
type row struct {
	table
	cells []string
	epoch *origin
	sites map[string]Node
	err   error
}

func (r *row) cell(column int) string {
	if place := r.places[column]; place >= 0 && place < len(r.cells) {
		return strings.TrimSpace(r.cells[place])
	}
	return ""
}

// hidesContact reports whether a cell of several lines has the makings of a row, as one between two ditto marks does.
func (r *row) hidesContact(cell string) bool {
	if !strings.Contains(cell, "\n") {
		return false
	}
	parts, times := strings.FieldsFunc(cell, func(c rune) bool { return c == r.comma || c == '\n' }), 0
	for _, part := range parts {
		if _, ok := r.parseTime(strings.TrimSpace(part), endColumn); ok {
			times++
		}
	}
	return len(parts) >= meteredColumn && times >= 2
}

func (r *row) fail(column int, advice string) {
	switch cell := r.cell(column); {
	case r.err != nil:
	case cell == "":
		r.err = fmt.Errorf("the column %q is empty", columnNames[column])
	default:
		r.err = fmt.Errorf("%s %.40q: %s", columnNames[column], cell, advice)
	}
}

func (r *row) site(column int) Node {
	name := strings.ToLower(r.cell(column))
	named, known := r.sites[name]
	number, err := strconv.ParseUint(name, 10, 32)
	switch {
	case known && err == nil && Node(number) != named && slices.Contains(slices.Collect(maps.Values(r.sites)), Node(number)):
		r.fail(column, fmt.Sprintf("that is the name of one site and the number of another; write ipn:%d or ipn:%d", named, number))
	case known:
		return named
	case err != nil && strings.HasPrefix(name, "ipn:"):
		if number, err = strconv.ParseUint(name[len("ipn:"):], 10, 32); err != nil {
			r.fail(column, "write a node number after ipn:")
		}
	case err != nil && r.err == nil:
		advice := "no site has that name"
		if nearest, ok := yamlfile.Nearest(name, slices.Sorted(maps.Keys(r.sites))); ok {
			advice += fmt.Sprintf("; did you mean %q?", nearest)
		}
		r.fail(column, advice)
	}
	return Node(number)
}

// timeLayouts all begin with the year or name the month, since 01/02/2031 is a different day in different countries.
var timeLayouts = func() (layouts []string) {
	for _, date := range []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2006/1/2-", "2 Jan 2006 ", "2-Jan-2006 ", "Jan 2, 2006 "} {
		for _, clock := range []string{"15:04:05", "15:04"} {
			for _, zone := range []string{"Z07:00", "", " UTC", "Z0700", "Z07", " Z07:00", " Z0700"} {
				layouts = append(layouts, date+clock+zone)
			}
		}
	}
	return slices.Concat([]string{time.RFC3339}, layouts, []string{"2006-1-2", "2006/1/2"})
}()

func (r *row) time(column int) time.Time {
	t, ok := r.parseTime(r.cell(column), column)
	if !ok {
		r.fail(column, "write a time with the year first, as 2031-01-31 06:00:00 in UTC or 2031-01-31T06:00:00+02:00, or as +SECONDS")
	}
	return t
}

func (r *row) parseTime(text string, column int) (time.Time, bool) {
	text = strings.ToUpper(text)
	if seconds, relative := strings.CutPrefix(text, "+"); relative {
		if n, ok := r.number(seconds); ok && n < unixFrom {
			return r.epoch.plus(n), true
		}
	}
	if text == "NEVER" && column == endColumn {
		return Forever, true
	}
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			return secondsAfter(t, 0), true
		}
	}
	return time.Time{}, false
}

// grouped matches what is a thousand times as much in one country as in another.
var grouped = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)

// ambiguous reports whether a text begins with such a number, before any unit. Where commas separate the cells, a point is a decimal one.
func (r *row) ambiguous(text string) bool {
	text = strings.TrimSuffix(text, strings.TrimLeft(text, "0123456789.,"))
	return strings.ContainsAny(text, ".,") && grouped.MatchString(text) && (r.comma != ',' || strings.Contains(text, ","))
}

// number takes a decimal comma too, which a spreadsheet writes where it separates cells by semicolons.
func (r *row) number(text string) (float64, bool) {
	if r.ambiguous(text) {
		return 0, false
	}
	n, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return n, err == nil && n >= 0 && !math.IsInf(n, 0)
}

func (r *row) rate() int64 {
	text := r.cell(rateColumn)
	if spaced := strings.Fields(text); len(spaced) > 1 {
		text = strings.Join(spaced, "")
	}
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return n
	}
	if n, ok := r.number(text); ok && n == math.Trunc(n) && !grouped.MatchString(text) {
		return int64(min(n, 2*MaxRate))
	}
	rate, err := units.ParseRate(text)
	if r.ambiguous(text) && err == nil {
		r.fail(rateColumn, "that may be a decimal or thousands; write it with no separator, as 2048kbit/s")
	} else if err != nil {
		r.fail(rateColumn, "write whole bytes a second with no separators, as 32000, or give the unit, as 256kbit/s")
	}
	return int64(rate)
}

func (r *row) delay() time.Duration {
	text := r.cell(delayColumn)
	if n, ok := r.number(text); ok {
		return delayOf(n)
	}
	delay, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	if r.ambiguous(text) && err == nil {
		r.fail(delayColumn, "that may be a decimal or thousands; write it with no separator, as 1320s or 1320ms")
	} else if err != nil {
		r.fail(delayColumn, "write seconds with no separators, as 1320 or 0.6, or give the unit, as 600ms")
	}
	return delay
}

func (r *row) metered() bool {
	switch strings.ToLower(r.cell(meteredColumn)) {
	case "true", "yes", "y", "1", "x":
		return true
	case "false", "no", "n", "0", "", "-":
	default:
		r.fail(meteredColumn, "write yes or no")
	}
	return false
}

// CSV writes contacts as a table. name gives a site's, or is empty for a node that has none.
func (s Schedule) CSV(name func(Node) string, copied Copy) []byte {
	var text bytes.Buffer
	out := csv.NewWriter(&text)
	// The mark heads an empty column, where it outlasts a spreadsheet's sorting and troubles no reader of CSV.
	header := columnNames
	if mark := s.marks(copied); mark != "" {
		header = append(slices.Clip(header), mark)
	}
	_ = out.Write(header) // a buffer cannot fail
	for _, c := range s.Contacts {
		metered := "no"
		if _, found := slices.BinarySearchFunc(s.Metered, c.Link(), Link.Compare); found {
			metered = "yes"
		}
		_ = out.Write(append(c.Cells(name), metered, "")[:len(header)])
	}
	out.Flush()
	return text.Bytes()
}

// Columns are those that a table needs.
func Columns() []string { return slices.Clone(columnNames[:meteredColumn]) }

// Cells are a contact's, under Columns. name is as for CSV.
func (c Contact) Cells(name func(Node) string) []string {
	site := func(node Node) string {
		if text := name(node); strings.Trim(text, "0123456789") != "" {
			return text
		}
		return fmt.Sprint("ipn:", node)
	}
	return []string{
		site(c.From), site(c.To), c.Start.UTC().Format(time.RFC3339Nano), c.End.UTC().Format(time.RFC3339Nano),
		strconv.FormatInt(c.Rate, 10), strconv.FormatFloat(c.Delay.Seconds(), 'f', -1, 64),
	}
}
