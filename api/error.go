package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// The codes of an Error.
const (
	CodeInvalidQuery    = "invalid_query"
	CodeInvalidRequest  = "invalid_request"
	CodeUnauthenticated = "unauthenticated"
	CodeForbidden       = "forbidden"
	CodeNotFound        = "not_found"
	CodeTooSlow         = "too_slow"
	CodeBaseMismatch    = "base_mismatch"
	CodeOtherSource     = "other_source"
	CodeHasReaders      = "has_readers"
	CodeSnapshotExpired = "snapshot_expired"
	CodeChanged         = "changed"
	CodeTooLarge        = "too_large"
	CodeTooBroad        = "too_broad"
	CodeTooManyRefs     = "too_many_refs"
	CodeTooManyRepos    = "too_many_repos"
	CodeMissingBlobs    = "missing_blobs"
	CodeRateLimited     = "rate_limited"
	CodeUnavailable     = "unavailable"
)

var statusOfCode = map[string]int{
	CodeInvalidQuery:    http.StatusBadRequest,
	CodeInvalidRequest:  http.StatusBadRequest,
	CodeUnauthenticated: http.StatusUnauthorized,
	CodeForbidden:       http.StatusForbidden,
	CodeNotFound:        http.StatusNotFound,
	CodeTooSlow:         http.StatusRequestTimeout,
	CodeBaseMismatch:    http.StatusConflict,
	CodeOtherSource:     http.StatusConflict,
	CodeHasReaders:      http.StatusConflict,
	CodeSnapshotExpired: http.StatusGone,
	CodeChanged:         http.StatusPreconditionFailed,
	CodeTooLarge:        http.StatusRequestEntityTooLarge,
	CodeTooBroad:        http.StatusUnprocessableEntity,
	CodeTooManyRefs:     http.StatusUnprocessableEntity,
	CodeTooManyRepos:    http.StatusUnprocessableEntity,
	CodeMissingBlobs:    http.StatusUnprocessableEntity,
	CodeRateLimited:     http.StatusTooManyRequests,
	CodeUnavailable:     http.StatusServiceUnavailable,
}

// Error is a refusal. Its hint says what to do next.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Hint    string `json:"hint"`
	// Suggestion is a whole query that is likely what was meant, with CodeInvalidQuery.
	Suggestion string `json:"suggestion,omitempty"`
	// Blobs lists the ids to upload, with CodeMissingBlobs.
	Blobs []string `json:"blobs,omitempty"`
	// NotIndexed comes with CodeUnavailable. It says that nothing has failed: the repository has no commit yet that the caller may see.
	NotIndexed bool `json:"not_indexed,omitzero"`
	// BeginAgain comes with CodeUnauthenticated. It says that the provider has mixed a sign-in up with another, so a new one should work.
	BeginAgain bool `json:"begin_again,omitzero"`
	// RetryAfter is how long to wait before trying again, if the server has said. It travels as the header Retry-After.
	RetryAfter time.Duration `json:"-"`
}

// Errorf makes an Error with a formatted message.
func Errorf(code, hint, format string, args ...any) *Error {
	return &Error{Code: code, Hint: hint, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Status returns the HTTP status that goes with the error's code.
func (e *Error) Status() int {
	if status, ok := statusOfCode[e.Code]; ok {
		return status
	}
	return http.StatusServiceUnavailable
}

// HasCode reports whether err is, or wraps, an Error with this code.
func HasCode(err error, code string) bool {
	var refusal *Error
	return errors.As(err, &refusal) && refusal.Code == code
}

// RetryAfter returns how long a refusal says to wait, or zero.
func RetryAfter(err error) time.Duration {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.RetryAfter
	}
	return 0
}
