package rpc

import (
	"errors"

	"github.com/spur-search/spur/api"
)

// IsFinal reports whether another replica would give the same answer.
func IsFinal(err error) bool {
	var refusal *api.Error
	return err == nil || errors.As(err, &refusal) && refusal.Code != api.CodeUnavailable
}

// Unavailable returns an error that makes the caller try again, or try another replica.
func Unavailable(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeUnavailable, "Try again in a moment.", format, args...)
}
