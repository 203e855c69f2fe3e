package mask

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"
)

// jsonForms are a value's spellings between the quotes of a JSON string.
func jsonForms(value string) []string {
	quoted := func(value string, escapeHTML bool) string {
		var out strings.Builder
		encoder := json.NewEncoder(&out)
		encoder.SetEscapeHTML(escapeHTML)
		_ = encoder.Encode(value) // a string always encodes
		return strings.TrimSuffix(out.String()[1:], "\"\n")
	}
	plain := quoted(value, false)
	ascii := escapeUnits(plain, `\u%04x`, true, "") // as Python and PHP write it
	return []string{
		quoted(value, true), plain, quoted(plain, false), ascii, strings.ReplaceAll(ascii, "/", `\/`),
		escapeUnits(plain, `\u%04x`, false, "<>&='"), // Gson
		escapeUnits(plain, `\u%04X`, true, "<>&+'`"), // .NET
		strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value),
	}
}

// escapeUnits writes some characters in a format, and all those beyond ASCII too if asked.
func escapeUnits(text, format string, beyondASCII bool, some string) string {
	var out strings.Builder
	for _, r := range text {
		if (!beyondASCII || r <= unicode.MaxASCII) && !strings.ContainsRune(some, r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, format, unit)
		}
	}
	return out.String()
}

// urlStyles say what encoders leave as it is besides letters and digits, and how they write a space.
var urlStyles = []struct{ kept, space string }{
	{"-_.~$&+=:@", "%20"},           // Go's paths
	{"-_.~$&+,;=", "%20"},           // Go's users and passwords
	{"-_.~", "+"},                   // Go's queries, Python's quote_plus
	{"-_.~", "%20"},                 // PHP's rawurlencode, curl, jq
	{"-_.~/", "%20"},                // Python's quote
	{"-_.~!*'()", "%20"},            // encodeURIComponent
	{"-_.~!*'();,/?:@&=+$#", "%20"}, // encodeURI
	{"-_.~!$&'()*+,%", "%20"},       // the password of JavaScript's URL
	{"-_.*", "+"},                   // Java, URLSearchParams
	{"-_.!*()", "+"},                // .NET
	{"-_.", "+"},                    // PHP's urlencode
}

func urlForms(value string) (forms []string) {
	for _, style := range urlStyles {
		for _, escape := range []string{"%%%02X", "%%%02x"} {
			var form strings.Builder
			for _, c := range []byte(value) {
				switch r := rune(c); {
				case c == ' ':
					form.WriteString(style.space)
				case r <= unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)), strings.ContainsRune(style.kept, r):
					form.WriteByte(c)
				default:
					fmt.Fprintf(&form, escape, c)
				}
			}
			forms = append(forms, form.String())
		}
	}
	return forms
}

// base64Spellings turn the standard alphabet into itself, the one for URLs, and what a query or PHP's JSON makes of it.
var base64Spellings = []*strings.Replacer{
	strings.NewReplacer(), strings.NewReplacer("+", "-", "/", "_"), strings.NewReplacer("+", "%2B", "/", "%2F"), strings.NewReplacer("+", "%2b", "/", "%2f"),
	strings.NewReplacer("/", `\/`),
}

// base64Forms have no padding. They are those of the value alone, with the newline that
// echo adds, and within a longer text, such as the user:password of a Basic header.
func base64Forms(value string) (forms []string) {
	encode := func(text string) string { return base64.RawStdEncoding.EncodeToString([]byte(text)) }
	standard := []string{encode(value), encode(value + "\n")}
	// Three bytes make four characters, so the value has three encodings, by how many bytes come before it.
	// The characters at either end that also hold its neighbours' bits are left out.
	for before := range 3 {
		first, end := (8*before+5)/6, 8*(before+len(value))/6
		inner := encode(strings.Repeat(" ", before) + value)[min(first, end):end]
		standard = append(standard, inner)
	}
	for _, form := range standard {
		for _, spelling := range base64Spellings {
			forms = append(forms, spelling.Replace(form))
		}
	}
	return forms
}
