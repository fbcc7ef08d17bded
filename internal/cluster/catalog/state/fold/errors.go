package fold

import "github.com/spur-search/spur/api"

func ErrNoIDs() *api.Error {
	return api.Errorf(api.CodeTooLarge, "Push the repositories to a new cluster.", "the cluster has used up its ids")
}

func ErrStale(what string) *api.Error {
	return api.Errorf(api.CodeUnavailable, "Send it again.", "the %s took so long that data it depends on may have been collected", what)
}

func ErrUnknownCommand() *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "Upgrade the catalogs first.", "unknown command")
}
