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
	quoted := func(escapeHTML bool) string {
		var out strings.Builder
		encoder := json.NewEncoder(&out)
		encoder.SetEscapeHTML(escapeHTML)
		_ = encoder.Encode(value) // a string always encodes
		return strings.TrimSuffix(out.String()[1:], "\"\n")
	}
	plain := quoted(false)
	var ascii strings.Builder // as Python and PHP write it
	for _, unit := range utf16.Encode([]rune(plain)) {
		if unit > unicode.MaxASCII {
			fmt.Fprintf(&ascii, `\u%04x`, unit)
		} else {
			ascii.WriteRune(rune(unit))
		}
	}
	return []string{
		quoted(true), plain, ascii.String(), strings.ReplaceAll(ascii.String(), "/", `\/`),
		strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value),
	}
}

// urlStyles say what encoders leave as it is besides letters and digits, and how they write a space.
var urlStyles = []struct{ kept, space string }{
	{"-_.~", "+"},                   // Go's queries, Python's quote_plus
	{"-_.~", "%20"},                 // PHP's rawurlencode, curl, jq
	{"-_.~/", "%20"},                // Python's quote
	{"-_.~!*'()", "%20"},            // encodeURIComponent
	{"-_.~!*'();,/?:@&=+$#", "%20"}, // encodeURI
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
