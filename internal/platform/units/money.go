package units

import (
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// Money writes an amount with no currency: 6,000 or 0.25.
func Money(amount float64) string {
	printer := message.NewPrinter(language.English)
	if amount < 9.995 {
		return printer.Sprintf("%.2f", amount)
	}
	return printer.Sprintf("%.0f", amount)
}
