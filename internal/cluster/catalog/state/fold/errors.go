package fold

import "github.com/spur-search/spur/api"

// ErrNoIDs refuses a command that needs an id of a kind that is used up.
func ErrNoIDs() *api.Error {
	return api.Errorf(api.CodeTooLarge, "Push the repositories to a new cluster.", "the cluster has used up its ids")
}

// ErrStale refuses a command that is so late that something it depends on may be gone. what names the command's work.
func ErrStale(what string) *api.Error {
	return api.Errorf(api.CodeUnavailable, "Send it again.", "the %s took so long that data it depends on may have been collected", what)
}

// ErrUnknownCommand refuses a command that the entry's format doesn't have.
func ErrUnknownCommand() *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "Upgrade the catalogs first.", "unknown command")
}
