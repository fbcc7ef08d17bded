package wire

import "crypto/rand"

// NewCommandID returns a fresh Command.Id, by which the catalog recognises a retry.
func NewCommandID() []byte { return []byte(rand.Text()) }

// CodeOtherStore refuses a command whose Store isn't the log's marker. No caller of the API sees it.
const CodeOtherStore = "other_store"

// CodeLeaseEnded refuses a user whose copied permissions are too old. No other catalog would answer otherwise, so it isn't
// api.CodeUnavailable until it leaves the gateway.
const CodeLeaseEnded = "lease_ended"

// CodeNotStored says that the leader's store lacks an object that the caller has just stored. No caller of the API sees it.
const CodeNotStored = "not_stored"

// CodeSlowStore says that the leader has given up waiting for its store. No caller of the API sees it.
const CodeSlowStore = "slow_store"

// CodeStillChecking says that the leader is waiting for its store, and wants the command again, with the same id. No caller of the API sees it.
const CodeStillChecking = "still_checking"

// LeaderSeparator follows the address in the name of a catalog, as in Batch.Leader.
const LeaderSeparator = "#"
