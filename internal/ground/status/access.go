package status

import (
	"lodestar/api"
)

// SignOn is the settings of single sign-on, for an admin.
func (v View) SignOn() (api.SignOn, error) {
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return api.SignOn{}, refusal
	}
	return v.Ledger.SignOn(), nil
}

// Tokens lists the operators' tokens, for an admin.
func (v View) Tokens() ([]api.Token, error) {
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return nil, refusal
	}
	var tokens []api.Token
	for _, token := range v.Ledger.Tokens() {
		tokens = append(tokens, api.Token{
			Name: token.Name, Grants: token.Grants, Created: api.Unix(token.Created), Expires: optional(api.Unix(token.Expiry()), token.Expiry() != 0),
			Suspended: token.Suspended,
		})
	}
	return tokens, nil
}
