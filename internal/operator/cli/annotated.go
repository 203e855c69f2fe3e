package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// lineWidth is what a table with notes fits in.
const lineWidth = 100

const noteIndent = "    "

// annotated is a row of a table, and the notes to print beneath it.
type annotated struct {
	cells []any
	notes []string
}

// printAnnotated fits a table into lineWidth. If it is too wide it loses its last
// column, and then its first few, which hold names, get a line of their own.
func printAnnotated(w io.Writer, headings []any, names int, rows []annotated) {
	rows = slices.Insert(slices.Clone(rows), 0, annotated{cells: headings})
	tooWide := func(line string) bool { return utf8.RuneCountInString(line) > lineWidth }
	lines := aligned(rows, 0, len(headings))
	if slices.ContainsFunc(lines, tooWide) {
		lines = aligned(rows, 0, len(headings)-1)
	}
	stacked := slices.ContainsFunc(lines, tooWide)
	if stacked {
		lines = aligned(rows, names, len(headings)-1)
	}
	for i, row := range rows {
		if stacked {
			printWrapped(w, "", fmt.Sprintln(row.cells[:names]...))
			fmt.Fprint(w, "  ")
		}
		fmt.Fprintln(w, lines[i])
		for _, note := range row.notes {
			printWrapped(w, noteIndent, note)
		}
	}
}

// aligned gives a line for each row, of some of its columns.
func aligned(rows []annotated, from, to int) []string {
	var text strings.Builder
	out := newTable(&text, rows[0].cells[from:to]...)
	for _, row := range rows[1:] {
		out.row(row.cells[from:to]...)
	}
	out.end()
	lines := strings.Split(text.String(), "\n")
	for i := range lines {
		lines[i] = strings.TrimRight(lines[i], " ")
	}
	return lines
}

// printWrapped breaks a text at spaces, and inside a word that fits no line.
func printWrapped(w io.Writer, indent, text string) {
	rest, room := []rune(plain(strings.TrimSpace(text))), lineWidth-len(indent)
	for len(rest) > 0 {
		end := min(len(rest), room)
		if line := string(rest[:min(len(rest), room+1)]); len(rest) > room && strings.LastIndex(line, " ") > 0 {
			end = utf8.RuneCountInString(line[:strings.LastIndex(line, " ")])
		}
		fmt.Fprintln(w, indent+string(rest[:end]))
		rest = []rune(strings.TrimLeft(string(rest[end:]), " "))
	}
}
