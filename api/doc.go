// Package api holds the types of the ground's HTTPS interface, and its client.
//
// A Client asks whichever replica answers, and repeats a request until one does.
// That is safe because every change carries a request id, which the ground
// answers once. The ledger stores some of these types, so their CBOR keys are a
// stored format. Nothing here may import the ground.
package api
