package server

import _ "embed" // for guide

// guide is the OpenAPI document's description. The manual quotes it up to its first heading.
//
//go:embed openapi.md
var guide string
