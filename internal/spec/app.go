// Package spec reads the files that operators write.
package spec

// App is how an app runs, as an intent carries it.
type App struct {
	Command []string `cbor:"1,keyasint,omitempty"`
}
