package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"go.yaml.in/yaml/v4/plugin/loaderlimits"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxNesting = 500         // lists and mappings inside each other
	maxValues  = 1 << 20     // what aliases may add to a file
	maxParsed  = 2 * MaxSize // the bytes parsed again and again to mend a file
)

// checkValues counts the marks that can begin a value, since the parser's tree takes 300 bytes for each that a file has in two.
func checkValues(text string, most int) error {
	marks := 0
	for _, mark := range []string{"\n", ",", "[", "{", "- ", "-\t", "? ", "?\t", "\u2028", "\u2029"} {
		marks += strings.Count(text, mark)
	}
	if marks > most {
		return fmt.Errorf("the file has more than %d lines and entries", most)
	}
	return nil
}

// documents parses a file into the top node of each document.
func documents(text string) ([]*yaml.Node, error) {
	for parsed := len(text); ; parsed += len(text) {
		tops, err := parse(text)
		syntax, ok := errors.AsType[*yaml.LoadError](err)
		if !ok {
			return tops, err
		}
		mended, ok := mend(text, syntax)
		if !ok || parsed > maxParsed {
			return nil, syntaxError(syntax, text)
		}
		text = mended
	}
}

func parse(text string) (tops []*yaml.Node, err error) {
	loader, err := yaml.NewLoader(strings.NewReader(text), yaml.WithPlugin(loaderlimits.New(loaderlimits.DepthValue(maxNesting))))
	for err == nil {
		var document yaml.Node
		if err = loader.Load(&document); err == nil {
			tops = append(tops, document.Content[0])
		}
	}
	if errors.Is(err, io.EOF) {
		return tops, nil
	}
	return nil, err
}

// Text gives a file however it was saved as UTF-8, with line feeds and no byte order mark.
func Text(data []byte) (string, error) {
	data, _, err := transform.Bytes(encodings.BOMOverride(transform.Nop), data)
	if err != nil {
		return "", err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data))
	number := 0
	for line := range strings.Lines(text) {
		number++
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return "", &Error{Line: number, Cause: "this is not UTF-8 text; save the file as UTF-8"}
		}
		// The parser names no line for these, and takes one of them for a line's end.
		for _, char := range line {
			if unicode.IsControl(char) && char != '\t' && char != '\n' {
				return "", &Error{Line: number, Cause: fmt.Sprintf("it has a control character; remove it, or write it as %+q", string(char))}
			}
		}
	}
	return text, nil
}

// noBreakSpace comes with text copied from a web page. It looks like a space, and is none to YAML.
const noBreakSpace = "\u00a0"

func syntaxError(syntax *yaml.LoadError, text string) error {
	located := &Error{Line: syntax.Mark.Line, Cause: syntax.Message}
	if char := charAt(text, syntax.Mark); strings.Contains(syntax.Message, noToken) && char == '\t' {
		located.Cause = "a tab indents this line, and YAML takes only spaces"
	} else if strings.Contains(syntax.Message, noToken) {
		located.Cause = fmt.Sprintf("%q cannot begin a key or a value; put text in quotes", char)
	} else if strings.Contains(syntax.Message, "unknown anchor") || strings.HasSuffix(syntax.ContextMsg, "an alias") {
		located.Cause = "this * refers to nothing; quote it if it is text"
	} else if begins := syntax.ContextMark.Line; begins > 0 && begins != located.Line {
		located.Cause += fmt.Sprintf(" %s that begins on line %d", syntax.ContextMsg, begins)
	}
	// The parser may place the error on another line.
	if before, _, found := strings.Cut(text, noBreakSpace); found {
		located.Cause += fmt.Sprintf("; line %d has a no-break space, which YAML does not take for a space", strings.Count(before, "\n")+1)
	}
	return located
}

// noToken is the parser's complaint of a character with which nothing can begin.
const noToken = "cannot start any token"

func charAt(text string, mark yaml.Mark) rune {
	if chars := []rune(text); mark.Index < len(chars) {
		return chars[mark.Index]
	}
	return 0
}

// aliases bounds a walk, since a few lines of aliases can stand for billions of
// values, or for as many copies of a long text.
type aliases struct{ left int }

// aliasesOf allows for all that a file holds, and for maxValues more.
func aliasesOf(data []byte) aliases { return aliases{left: len(data) + maxValues} }

// follow gives the node that an alias stands for, and any other as it is.
func (a *aliases) follow(node *yaml.Node) (*yaml.Node, error) {
	const bytesPerValue = 16
	target := cmp.Or(node.Alias, node)
	a.left -= 1 + len(target.Value)/bytesPerValue
	if a.left < 0 {
		return nil, errorAt(node, "", "the file's aliases stand for more than %d values", maxValues)
	}
	return target, nil
}

// entries are a mapping's keys and values, in the file's order.
func entries(mapping *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(key, value *yaml.Node) bool) {
		for i := 0; i < len(mapping.Content) && yield(mapping.Content[i], mapping.Content[i+1]); i += 2 {
		}
	}
}

// repeatedKey is the first key that a mapping has twice, or nil, and where it stood before.
func repeatedKey(mapping *yaml.Node) (key, first *yaml.Node) {
	seen := map[string]*yaml.Node{}
	for key := range entries(mapping) {
		if key.Kind != yaml.ScalarNode || isMerge(key) {
			continue
		}
		if first := seen[key.Value]; first != nil {
			return key, first
		}
		seen[key.Value] = key
	}
	return nil, nil
}

func isNull(node *yaml.Node) bool  { return node.Tag == "!!null" }
func isMerge(node *yaml.Node) bool { return node.Tag == "!!merge" }

// isAbsent reports a place where nothing was typed.
func isAbsent(node *yaml.Node) bool { return isNull(node) && node.Value == "" }

// isPlain reports a scalar with neither quotes nor a tag.
func isPlain(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Style == 0 }
