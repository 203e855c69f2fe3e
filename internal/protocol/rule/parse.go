package rule

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lodestar/internal/platform/units"
)

// Bounds on a rule.
const (
	longestRule    = 400
	mostTerms      = 8
	shortestWindow = time.Second
)

// tokens finds a string, a range, a number, a name or an operator.
var tokens = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|` + "`[^`]*`" + `|\[[^\]]*\]|[\d.]+(?:[eE][+-]?\d+)?|[a-zA-Z_:][\w:]*|[=!]~|[=!<>]=|\S`)
})

// precedence lists the operators, loosest first.
var precedence = [][]string{{"or"}, {"and"}, {">", "<", ">=", "<=", "==", "!="}, {"+", "-"}, {"*", "/"}}

// Parse reads a rule.
func Parse(text string) (*Rule, error) {
	if len(text) > longestRule {
		return nil, fmt.Errorf("it has %d characters, and the limit is %d", len(text), longestRule)
	}
	p := &parser{rule: &Rule{Text: strings.Join(strings.Fields(text), " ")}, tokens: tokens().FindAllString(text, -1)}
	p.rule.root = p.expression(0)
	if p.peek() != "" {
		p.unexpected("one of + - * / > < >= <= == != and or")
	}
	switch {
	case p.err != nil:
		return nil, p.err
	case p.rule.root.kind() != condition:
		return nil, errors.New("it would always hold; compare it with a threshold, as in rate(errors_total[5m]) > 1")
	case len(p.rule.Terms) > mostTerms:
		return nil, fmt.Errorf("it has %d selectors, and the limit is %d", len(p.rule.Terms), mostTerms)
	}
	return p.rule, nil
}

// ParseAll reads some rules, or none.
func ParseAll(texts []string) (rules []*Rule, err error) {
	for _, text := range texts {
		parsed, err := Parse(text)
		if err != nil {
			return nil, fmt.Errorf("the rule %s: %w", text, err)
		}
		rules = append(rules, parsed)
	}
	return rules, nil
}

// parser sees no more tokens after its first error.
type parser struct {
	rule   *Rule
	tokens []string
	at     int
	err    error
}

func (p *parser) peek() string {
	if p.err != nil || p.at == len(p.tokens) {
		return ""
	}
	return p.tokens[p.at]
}

func (p *parser) take() string {
	token := p.peek()
	if token != "" {
		p.at++
	}
	return token
}

func (p *parser) accept(token string) bool { return p.peek() == token && p.take() != "" }

func (p *parser) expect(token string) {
	if !p.accept(token) {
		p.unexpected(token)
	}
}

func (p *parser) fail(format string, args ...any) { p.err = cmp.Or(p.err, fmt.Errorf(format, args...)) }

func (p *parser) unexpected(wanted string) {
	p.fail("expected %s, not %s", wanted, cmp.Or(p.peek(), "its end"))
}

func (p *parser) expression(level int) node {
	if level == len(precedence) {
		return p.operand()
	}
	left := p.expression(level + 1)
	for slices.Contains(precedence[level], strings.ToLower(p.peek())) {
		joined := binary{operator: strings.ToLower(p.take()), left: left, right: p.expression(level + 1)}
		least, most := min(left.kind(), joined.right.kind()), max(left.kind(), joined.right.kind())
		if compares := comparisons[joined.operator] != nil; compares && most == scalar {
			p.fail("%s needs a metric on one side", joined.operator)
		} else if !compares && arithmetic[joined.operator] == nil && least == scalar {
			p.fail("%s needs a metric on each side", joined.operator)
		}
		left = joined
	}
	return left
}

func (p *parser) operand() node {
	first := p.at
	switch token := p.peek(); {
	case p.accept("("):
		defer p.expect(")")
		return p.expression(0)
	case p.accept("-"):
		return binary{operator: "*", left: number(-1), right: p.operand()}
	case !isName(token):
		value, err := strconv.ParseFloat(token, 64)
		if err != nil {
			p.unexpected("a metric or a number")
		}
		p.take()
		return number(value)
	}
	term := &Term{Metric: p.take()}
	switch name := term.Metric; {
	case slices.Contains([]string{"sum", "avg", "min", "max"}, strings.ToLower(name)):
		return p.aggregate(strings.ToLower(name))
	case !p.accept("("):
		p.matchers(term)
		if strings.HasPrefix(p.peek(), "[") {
			p.fail("%s%s needs rate() or increase() around it", name, p.peek())
		}
	case name == "rate" || name == "increase":
		term.Metric, term.perSecond = p.name("a metric"), name == "rate"
		p.matchers(term)
		term.Window = p.window()
		p.expect(")")
	default:
		p.fail("%s() is not supported; the functions are rate, increase, sum, avg, min and max", name)
	}
	term.Text = strings.Join(p.tokens[first:p.at], "")
	p.rule.Terms = append(p.rule.Terms, term)
	return leaf{term, len(p.rule.Terms) - 1}
}

func isName(token string) bool {
	return token != "" && strings.ContainsAny(strings.ToLower(token[:1]), "abcdefghijklmnopqrstuvwxyz_:")
}

func (p *parser) name(what string) string {
	if !isName(p.peek()) {
		p.unexpected(what)
	}
	return p.take()
}

func (p *parser) aggregate(name string) node {
	refuseGrouping := func() {
		if word := strings.ToLower(p.peek()); word == "by" || word == "without" {
			p.fail("%s %s is not supported; write a rule for each value of the label", name, word)
		}
	}
	refuseGrouping()
	p.expect("(")
	of := p.expression(0)
	p.expect(")")
	refuseGrouping()
	if of.kind() == scalar {
		p.fail("%s() needs a metric", name)
	}
	if only, direct := of.(leaf); direct && name == "sum" {
		only.term.summed = true
	}
	p.rule.Pools = true
	return aggregate{name, of}
}

func (p *parser) window() time.Duration {
	if !strings.HasPrefix(p.peek(), "[") {
		p.unexpected("a range such as [5m]")
	}
	token := p.take()
	window, err := units.ParseDuration(strings.Trim(token, "[ ]"))
	if err != nil || window < shortestWindow {
		p.fail("expected a range of %v or more, such as [30s], [5m] or [1h], not %s", shortestWindow, token)
	}
	return window
}

func (p *parser) matchers(term *Term) {
	if !p.accept("{") {
		return
	}
	for p.peek() != "}" {
		term.matchers = append(term.matchers, p.matcher())
		if !p.accept(",") {
			break
		}
	}
	p.expect("}")
}

func (p *parser) matcher() matcher {
	label, operator := p.name("a label"), p.peek()
	if !slices.Contains([]string{"=", "!=", "=~", "!~"}, operator) {
		p.unexpected("one of = != =~ !~")
	}
	p.take()
	pattern := p.quoted()
	if !strings.HasSuffix(operator, "~") {
		pattern = regexp.QuoteMeta(pattern)
	}
	values, err := regexp.Compile("^(?s:" + pattern + ")$")
	if err != nil {
		p.fail("the label %s: %v", label, err)
	}
	return matcher{label: label, values: values, negated: strings.HasPrefix(operator, "!")}
}

func (p *parser) quoted() string {
	token := p.peek()
	if len(token) > 1 && token[0] == '\'' {
		token = `"` + strings.NewReplacer(`\\`, `\\`, `\'`, `'`, `"`, `\"`).Replace(token[1:len(token)-1]) + `"`
	}
	text, err := strconv.Unquote(token)
	if err != nil {
		p.unexpected("a value in quotes")
	}
	p.take()
	return text
}
