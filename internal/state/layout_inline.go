//go:build inlinevalues

package state

// inlineValues selects the rival layout, kept to be measured. The index holds
// each key's newest value, and a record holds the version before it as well as
// its own, so compaction only cuts off the oldest records. Its files are not
// compatible with the default layout's, and it cannot import.
const inlineValues = true
