//go:build !inlinevalues

package state

// inlineValues selects the rival layout; see layout_inline.go.
const inlineValues = false
