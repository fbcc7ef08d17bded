package wire

import "crypto/rand"

// NewCommandID returns a fresh Command.Id, by which the catalog recognises a retry.
func NewCommandID() []byte { return []byte(rand.Text()) }

// CodeOtherStore refuses a command whose Store isn't the log's marker. No caller of the API sees it.
const CodeOtherStore = "other_store"

// LeaderSeparator follows the address in the name of a catalog, as in Batch.Leader.
const LeaderSeparator = "#"
