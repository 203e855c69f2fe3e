package mask

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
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
	{"-_.~", "+"},                   // Go's queries, Python's quote_plus
	{"-_.~", "%20"},                 // PHP's rawurlencode, curl, jq
	{"-_.~/", "%20"},                // Python's quote
	{"-_.~!*'()", "%20"},            // encodeURIComponent
	{"-_.~!*'();,/?:@&=+$#", "%20"}, // encodeURI
	{"-_.~!$&'()*+,%", "%20"},       // the password of JavaScript's URL
	{"-_.*", "+"},                   // Java, URLSearchParams
	{"-_.", "+"},                    // PHP's urlencode
}

func urlForms(value string) []string {
	forms := []string{url.PathEscape(value), url.User(value).String()}
	for _, style := range urlStyles {
		var form strings.Builder
		for _, c := range []byte(value) {
			switch r := rune(c); {
			case c == ' ':
				form.WriteString(style.space)
			case r <= unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)), strings.ContainsRune(style.kept, r):
				form.WriteByte(c)
			default:
				fmt.Fprintf(&form, "%%%02X", c)
			}
		}
		forms = append(forms, form.String())
	}
	return forms
}

// base64Forms have no padding. They include the newline that echo adds, and the widths at which base64 and openssl wrap.
func base64Forms(value string) []string {
	forms := []string{base64.RawURLEncoding.EncodeToString([]byte(value))}
	for _, text := range []string{value, value + "\n"} {
		form := base64.RawStdEncoding.EncodeToString([]byte(text))
		forms = append(forms, form)
		for _, width := range []int{64, 76} {
			forms = append(forms, string(bytes.Join(slices.Collect(slices.Chunk([]byte(form), width)), []byte("\n"))))
		}
	}
	return forms
}
