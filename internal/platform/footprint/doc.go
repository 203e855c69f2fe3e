// Package footprint keeps the processes that share a machine with apps small.
package footprint
